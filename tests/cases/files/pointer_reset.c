// The shared file pointer silently returns to 0, and later appends overwrite synced records.
// `view`: after an MPI_File_set_view that failed at every rank. `rotate`: after the open file's
// folder was renamed, and a new one was made in its place.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const char* trigger = argc > 1 ? argv[argc - 1] : "rotate";
  int me, n, id = getpid();
  char folder[64], moved[96], name[128], command[160];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  sprintf(folder, "pointer_reset.%d", id);
  sprintf(moved, "%s.old", folder);
  sprintf(name, "%s/log", folder);
  mkdir(folder, 0777);

  MPI_File file;
  int written = 0, all = 0;
  if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file))
    return 2;
  for (int i = 0; i < 100; ++i)
    written += MPI_File_write_shared(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS;
  MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (!strcmp(trigger, "view")) {
    if (MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "big_endian", MPI_INFO_NULL) == MPI_SUCCESS)
      return 2;
  } else if (!strcmp(trigger, "rotate")) {
    if (me == 0 && (rename(folder, moved) || mkdir(folder, 0777))) return 2;
    sprintf(name, "%s/log", moved);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < 50; ++i)
    written += MPI_File_write_shared(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS;
  MPI_File_close(&file);

  MPI_Allreduce(&written, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  int ok = 1;
  if (me == 0) {
    struct stat status;
    stat(name, &status);
    ok = status.st_size == 4 * all;
    printf("RESULT name=pointer_reset ok=%d confirmed=%d in_file=%ld\n", ok, all,
           (long)status.st_size / 4);
    sprintf(command, "rm -rf %s %s", folder, moved);
    system(command);
  }
  MPI_Finalize();
  return !ok;
}
