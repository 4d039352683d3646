/* The file system fails every flush, as NFS does on a full disk, so nothing is ever saved.
 * After one MPI_File_sync has failed, another, or MPI_File_close, must not report success. mpiexec
 * -n 1 sync_again [control] */
#define _GNU_SOURCE
#include <errno.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int failures, flushes;
int fdatasync(int fd) { /* stands in for the file system */
  flushes++;
  if (failures-- <= 0) return syscall(SYS_fdatasync, fd);
  return errno = ENOSPC, -1;
}
int fsync(int fd) { return fdatasync(fd); }

int main(int argc, char** argv) {
  MPI_File file;
  MPI_Init(&argc, &argv);
  if (MPI_File_open(MPI_COMM_SELF, "sync_again.dat", MPI_MODE_CREATE | MPI_MODE_WRONLY,
                    MPI_INFO_NULL, &file))
    return 2;
  MPI_File_write(file, "restart", 8, MPI_CHAR, MPI_STATUS_IGNORE);
  failures = argc > 1 ? 0 : 100;
  int first = MPI_File_sync(file), second = MPI_File_sync(file), closed = MPI_File_close(&file);
  int ok = argc > 1 ? !first && !second && !closed : first && second && closed;
  printf("RESULT name=sync_again ok=%d first=%d second=%d close=%d flushes_tried=%d\n", ok, first,
         second, closed, flushes);
  unlink("sync_again.dat");
  MPI_Finalize();
  return !ok;
}
