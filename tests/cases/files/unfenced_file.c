// A rank is paused under a window's exclusive lock and loses it. The next holder writes and syncs a
// record. The paused rank wakes, and its MPI_File_write_at still succeeds and overwrites that
// record.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, sleeper = getpid(), *base, found = 0, ok = 1;
  char name[64];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  sprintf(name, "unfenced_file.%d", sleeper);
  MPI_Win win;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File file;
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (me == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 1) {
    if (!control) raise(SIGSTOP), usleep(300000);
    const int wrote = MPI_File_write_at(file, 0, &me, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    int unlocked = MPI_Win_unlock(0, win);
    MPI_Error_class(unlocked, &unlocked);
    printf("first holder: write gave %d, unlock gave %d\n", wrote, unlocked);
  } else if (me == 2) {
    int reports;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPI_File_write_at(file, 0, &me, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    MPI_Win_unlock(0, win);
    kill(sleeper, SIGCONT);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) {
    MPI_File_read_at(file, 0, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
    printf("RESULT name=unfenced_file ok=%d record_of_rank=%d\n", ok = found == 2, found);
    unlink(name);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
