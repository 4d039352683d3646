// Each rank opens one file through a symbolic link in a folder of its own, which MPI allows, and
// appends with MPI_File_write_shared. Each gets a shared pointer of its own, so their records
// overwrite each other, with no error.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, n, id = getpid();
  char top[64], real[96], folder[96], link[128], command[96];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  sprintf(top, "pointer_by_link.%d", id);
  sprintf(real, "%s/log", top);
  sprintf(folder, "%s/member%d", top, me);
  sprintf(link, "%s/log", folder);
  mkdir(top, 0777);
  fclose(fopen(real, "a"));
  if (mkdir(folder, 0777) || symlink("../log", link)) return 2;
  MPI_Barrier(MPI_COMM_WORLD);

  MPI_File file;
  int written = 0, all = 0;
  if (MPI_File_open(MPI_COMM_WORLD, control ? real : link, MPI_MODE_WRONLY, MPI_INFO_NULL, &file) ==
      MPI_SUCCESS) {
    for (int i = 0; i < 100; ++i)
      written += MPI_File_write_shared(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS;
    MPI_File_close(&file);
  }
  MPI_Allreduce(&written, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  int ok = 1;
  if (me == 0) {
    struct stat status;
    stat(real, &status);
    ok = status.st_size == 4 * all;
    printf("RESULT name=pointer_by_link ok=%d confirmed=%d in_file=%ld\n", ok, all,
           (long)status.st_size / 4);
    sprintf(command, "rm -rf %s", top);
    system(command);
  }
  MPI_Finalize();
  return !ok;
}
