// mpiexec -n 3. Rank 2 dies in an epoch on rank 0, whose report refuses rank 1 a shared lock. Until
// a call on the window has told rank 1 so, it relies on a lock that it lacks, and may change no
// file.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static int class_of(int code) { return MPI_Error_class(code, &code), code; }

int main(int argc, char** argv) {
  int rank, *base, word, ok = 1;
  MPI_Win win;
  MPI_File file;
  MPI_Offset size;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&rank, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
    MPI_Win_flush(0, win);
    raise(SIGKILL);
  } else if (rank == 1) {
    MPI_File_open(MPI_COMM_SELF, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(&word, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
    const int untold = class_of(MPI_File_write(file, "a", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    MPI_Win_flush(0, win);
    const int told = class_of(MPI_File_write(file, "b", 1, MPI_CHAR, MPI_STATUS_IGNORE));
    MPI_Win_unlock(0, win);
    MPI_File_get_size(file, &size);
    MPI_File_close(&file);
    ok = untold == MPIX_ERR_LOCK_RECLAIMED && told == MPI_SUCCESS && size == 1;
    printf("RESULT name=refused_sharer ok=%d untold=%d told=%d\n", ok, untold, told);
  }
  MPI_Finalize();
  return !ok;
}
