// mpiexec -n 3 --machines 3 --hold-limit 1. The holder of a window's lock is paused just before it
// creates a file. The next one deletes that name. The late creation must not follow that deletion.
#include "served.h"

static int stop_in_creation;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int open(const char* path, int flags, ...) {
  if (stop_in_creation && (flags & O_CREAT) && strstr(path, "/claim")) {
    stop_in_creation = 0, raise(SIGSTOP);
  }
  return openat(AT_FDCWD, path, flags, 0666);
}

int main(int argc, char** argv) {
  int ok = 1;
  MPI_File file;
  start(argv[1]);
  if (rank == kHolder) {
    ok = !take_lock();
    stop_in_creation = 1;
    if (!MPI_File_open(MPI_COMM_SELF, "claim", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                       &file)) {
      MPI_File_close(&file);
    }
    MPI_Win_unlock(kTarget, win);
  } else if (rank == kNext) {
    while (!is_stopped(holder)) usleep(1000);
    ok = !take_lock();
    alarm(1);  // a deletion that is ordered waits for the sleeper
    MPI_File_delete("claim", MPI_INFO_NULL);
    wake(0);
    MPI_Win_unlock(kTarget, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return finish("served_name", ok && access("claim", F_OK) != 0);
}
