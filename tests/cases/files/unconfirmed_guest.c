// mpiexec -n 3 --machines 3. Rank 0 is paused in a write, and loses its lock to rank 1's shared one
// on its own window. Rank 1 holds that for a collective write with rank 2, which has come before.
// Both keep a lock that is never confirmed. Rank 2's byte must follow rank 0's.
#include <mpi.h>

#include "stop_in_write.h"

enum { kSleeper, kHolder, kGuest };

static int sleeper;

static void wake(int unused) { kill(sleeper, SIGCONT); }

int main(int argc, char** argv) {
  int rank, *base;
  char found = 0;
  MPI_Comm team;
  MPI_File file;
  MPI_Win mutex, halo;
  sleeper = getpid();
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&sleeper, 1, MPI_INT, kSleeper, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank == kSleeper, 0, &team);
  MPI_File_open(team, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &mutex);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, team, &base, &halo);
  MPI_Win_set_errhandler(mutex, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, halo);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == kSleeper) {
    sleep(1);  // a guest that is later than this only waits in another place
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kHolder, 0, mutex);
    stop_in_next_write = 1;
    MPI_File_write_at(file, 0, "o", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  } else {
    while (rank == kHolder && !is_stopped(sleeper)) usleep(1000);
    while (rank == kHolder && MPI_Win_lock(MPI_LOCK_SHARED, kHolder, 0, mutex)) {
    }  // the first may only tell of a report
    if (rank == kHolder) signal(SIGALRM, wake), alarm(1);
    MPI_File_write_at_all(file, kGuest - rank, "n", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  if (rank != kGuest) MPI_Win_unlock(kHolder, mutex);
  MPI_Win_unlock_all(halo);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_read_at(file, 0, &found, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  printf("RESULT name=unconfirmed_guest ok=%d found=%c\n", found == 'n', found);
  MPI_File_close(&file);
  MPI_Win_free(&halo), MPI_Win_free(&mutex);
  return MPI_Finalize();
}
