// Rank 0's window is a mapped file; rank 1, on the same machine, has one in memory. The file's disk
// stalls for a while (stalled_file.sh). Rank 2's put to the file may wait or fail. Rank 4's epochs
// on rank 1, which has nothing to do with the file, must all succeed.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int c, char** v) {
  int rank, errors = 0, last = 0;
  long *base = 0, one = 1;
  double seconds = atof(v[2]), longest = 0;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) {
    int file = open(v[1], O_RDWR | O_CREAT, 0600);
    ftruncate(file, 1 << 20);
    base = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  } else {
    MPI_Alloc_mem(1 << 20, MPI_INFO_NULL, &base);
  }
  MPI_Win_create(base, 1 << 20, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) close(creat("ready", 0600));
  while (access("stalled", F_OK)) usleep(10000);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_unlock(0, win);
  }
  for (double end = MPI_Wtime() + seconds + 2; rank == 4 && MPI_Wtime() < end; usleep(50000)) {
    double began = MPI_Wtime();
    last = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    if (!last)
      MPI_Accumulate(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_SUM, win),
          last = MPI_Win_unlock(1, win);
    errors += last != MPI_SUCCESS;
    if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
  }
  if (rank == 4)
    printf("RESULT name=stalled_file ok=%d failed_epochs=%d last_error=%d longest=%.1fs\n", !errors,
           errors, last, longest);
  MPI_Win_free(&win);
  MPI_Finalize();
  return errors != 0;
}
