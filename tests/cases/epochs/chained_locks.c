// mpiexec -n 3. For 3 s, rank 0 takes each exclusive lock before it unlocks the last. Rank 1 asks
// for MPI_Win_lock_all meanwhile, and should get it. With "control" rank 0 unlocks first.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, served = 1, *base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    int held = 0;
    served = 0;
    for (const double end = MPI_Wtime() + 3; !served && MPI_Wtime() < end; held = 2 - held) {
      if (control) MPI_Win_unlock(held, win);
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2 - held, 0, win);
      if (!control) MPI_Win_unlock(held, win);
      MPI_Iprobe(1, 0, MPI_COMM_WORLD, &served, MPI_STATUS_IGNORE);
    }
    MPI_Win_unlock(held, win);
    MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("RESULT name=chained_locks ok=%d\n", served);
  } else if (rank == 1) {
    MPI_Win_lock_all(0, win);
    MPI_Win_unlock_all(win);
    MPI_Send(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !served;
}
