/* A collective write succeeds, and the rank that merged it dies. The survivors close, reopen and
 * sync the file, as the manual says. If that sync succeeds, somebody must have flushed the file
 * since the write. With "control" nobody dies. mpiexec -n 3. */
#define _GNU_SOURCE
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kItems = 4096 };
static int flushes;
int fdatasync(int fd) { return ++flushes, syscall(SYS_fdatasync, fd); }
int fsync(int fd) { return ++flushes, syscall(SYS_fsync, fd); }

int main(int argc, char** argv) {
  int rank, size, values[kItems], control = argc > 1 && !strcmp(argv[1], "control");
  MPI_Comm comm;
  MPI_Datatype comb;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int i = 0; i < kItems; i++) values[i] = rank + 1;
  MPI_Type_vector(kItems, 1, size, MPI_INT, &comb);
  MPI_Type_commit(&comb);
  MPI_File_open(MPI_COMM_WORLD, "reopened_sync.data", MPI_MODE_CREATE | MPI_MODE_RDWR,
                MPI_INFO_NULL, &file);
  MPI_File_set_view(file, rank * sizeof(int), MPI_INT, comb, "native", MPI_INFO_NULL);
  int written = MPI_File_write_all(file, values, kItems, MPI_INT, MPI_STATUS_IGNORE);
  flushes = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && !control) usleep(100000), raise(SIGKILL);
  int closed = MPI_File_close(&file);
  MPIX_Comm_shrink(MPI_COMM_WORLD, &comm);
  MPI_Comm_rank(comm, &rank);
  MPI_File_open(comm, "reopened_sync.data", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  int synced = MPI_File_sync(file), closed_again = MPI_File_close(&file);
  MPI_Allreduce(MPI_IN_PLACE, &flushes, 1, MPI_INT, MPI_SUM, comm);
  int ok = written || synced || flushes;
  if (rank == 0)
    printf("RESULT name=reopened_sync ok=%d write=%d close=%d sync=%d second_close=%d flushes=%d\n",
           ok, written, closed, synced, closed_again, flushes);
  if (rank == 0) unlink("reopened_sync.data");
  MPI_Finalize();
  return !ok;
}
