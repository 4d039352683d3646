// mpiexec -n 3 --machines 3 --hold-limit 1. The holder of a window's lock has a lockf on the whole
// file, or with "range" on the record, and is paused just before it writes. The next holder writes
// too. If that succeeds, its value must stay.
#include "served.h"

static int write_rank(MPI_File file) {
  return MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  const int length = argc > 2 ? sizeof rank : 0;
  int ok = 1, error = 0, found = 0;
  MPI_File file;
  start(argv[1]);
  MPI_File_open(MPI_COMM_SELF, "ledger", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  const int plain = open("ledger", O_RDWR);
  if (rank == kHolder) {
    ok = !lockf(plain, F_LOCK, length) && !take_lock();
    stop_in_next_write = 1;
    ok &= write_rank(file) == (length > 0 ? MPI_SUCCESS : MPI_ERR_FILE_IN_USE);
    if (stop_in_next_write) stop_in_next_write = 0, raise(SIGSTOP);  // it was refused
    ok &= !lockf(plain, F_ULOCK, length);
    MPI_Win_unlock(kTarget, win);
  } else if (rank == kNext) {
    while (!is_stopped(holder)) usleep(1000);
    ok = !take_lock();
    alarm(1);  // a write that is ordered waits for the sleeper
    error = write_rank(file);
    wake(0);
    MPI_Win_unlock(kTarget, win);
  }
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  pread(plain, &found, sizeof found, 0);
  return finish("served_write", ok && (rank != kNext || error || found == kNext));
}
