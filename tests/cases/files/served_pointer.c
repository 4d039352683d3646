// Rank 0 has the file on its own disk, and to rank 1 it seems to be on NFS, where a file that the
// server unlinks is lost. The shared pointer's file must keep its name until the close. With
// "control" both ranks see a local disk, and it must have none.
#include <glob.h>
#include <linux/magic.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

static int is_client;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int fstatfs(int file, struct statfs* system) {
  const int result = (int)syscall(SYS_fstatfs, file, system);
  system->f_type = is_client ? NFS_SUPER_MAGIC : EXT4_SUPER_MAGIC;
  return result;
}

static int has_name(void) {
  glob_t found;
  MPI_Barrier(MPI_COMM_WORLD);
  const int any = glob(".pointer-*", 0, NULL, &found) == 0;
  globfree(&found);
  return any;
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  is_client = rank == 1 && !control;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "served",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  const int while_open = has_name();
  MPI_File_close(&file);
  const int ok = !has_name() && while_open == !control;
  printf("RESULT name=served_pointer ok=%d\n", ok);
  MPI_Finalize();
  return !ok;
}
