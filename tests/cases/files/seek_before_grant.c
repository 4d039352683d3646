// Ranks append to one file under a window's exclusive lock: lock, MPI_File_seek to the end, write,
// unlock. The write waits for the grant but the seek does not, so records overwrite each other.
// `read`: a collective read under the lock ends early.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const char* trigger = argc > 1 ? argv[argc - 1] : "seek";
  int me, n, id = getpid(), *base, ok = 1;
  char name[64];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
  sprintf(name, "seek_before_grant.%d", id);
  MPI_Win win;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File file;
  MPI_Offset size = 0;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  MPI_Barrier(MPI_COMM_WORLD);

  if (!strcmp(trigger, "read")) {
    MPI_File_set_atomicity(file, 0);
    int value = 7, count = 1;
    MPI_Status status;
    if (me == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Barrier(MPI_COMM_WORLD);
    if (me == 0) {
      usleep(300000);
      MPI_File_write_at(file, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
      MPI_File_sync(file);
    } else {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
      MPI_File_read_at_all(file, 0, &value, 1, MPI_INT, &status);
      MPI_Get_count(&status, MPI_INT, &count);
    }
    MPI_Win_unlock(0, win);
    MPI_Allreduce(&count, &ok, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    if (me == 0) printf("RESULT name=seek_before_grant ok=%d\n", ok);
  } else {
    for (int i = 0; i < 200; ++i) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
      if (!strcmp(trigger, "control")) MPI_File_get_size(file, &size);  // this one does wait
      MPI_File_seek(file, 0, MPI_SEEK_END);
      MPI_File_write(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE);
      MPI_Win_unlock(0, win);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_get_size(file, &size);
    ok = size == 4 * 200 * n;
    if (me == 0)
      printf("RESULT name=seek_before_grant ok=%d confirmed=%d in_file=%ld\n", ok, 200 * n,
             (long)size / 4);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  if (me == 0) unlink(name);
  MPI_Finalize();
  return !ok;
}
