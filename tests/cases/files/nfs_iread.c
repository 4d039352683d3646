// mpiexec -n 3 --machines 3. On what passes for NFS, every rank keeps MPI_Win_lock_all, begins a
// nonblocking collective read, and writes other bytes before it waits. All must end.
#include <linux/magic.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int fstatfs(int file, struct statfs* about) {
  const int result = (int)syscall(SYS_fstatfs, file, about);
  about->f_type = NFS_SUPER_MAGIC;
  return result;
}

int main(int argc, char** argv) {
  int rank, ok = 1, *base;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_write_at(file, 64 + 4L * rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Win_lock_all(0, win);
  for (int round = 0; round < 100; ++round) {
    int found = -1;
    MPI_Request request;
    MPI_File_iread_at_all(file, 64 + 4L * rank, &found, 1, MPI_INT, &request);
    for (int i = 0; i < 4; ++i)
      MPI_File_write_at(file, 4L * rank, &i, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    ok &= found == rank;
  }
  MPI_Win_unlock_all(win);
  printf("RESULT name=nfs_iread ok=%d\n", ok);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
