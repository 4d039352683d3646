// mpiexec -n 3 --machines 3. Rank 0 is paused in an append under a window's lock, and loses that to
// rank 2. Ranks 1 and 2 then open the log with MPI_MODE_APPEND, and their records must follow rank
// 0's. With "seek" they have opened it before, and call MPI_File_seek_shared.
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <string.h>

#include "stop_in_write.h"

enum { kSleeper, kGuest, kHolder };

static int rank, sleeper;
static MPI_Win mutex;

static void wake(int unused) { kill(sleeper, SIGCONT); }

static MPI_File open_log(MPI_Comm team) {
  MPI_File file;
  MPI_File_open(team, "log", MPI_MODE_WRONLY | MPI_MODE_APPEND, MPI_INFO_NULL, &file);
  return file;
}

static void append(MPI_Comm team, int seeks) {
  int reports;
  MPI_File file = seeks ? open_log(team) : MPI_FILE_NULL;
  if (rank == kHolder) {
    while (!is_stopped(sleeper)) usleep(1000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kGuest, 0, mutex);
    MPIX_Win_reclaim_count(mutex, kGuest, &reports);
    signal(SIGALRM, wake), alarm(1);  // a call that is ordered waits for the sleeper
  }
  if (seeks) {
    MPI_File_seek_shared(file, 0, MPI_SEEK_END);
  } else {
    file = open_log(team);
  }
  MPI_File_write_ordered(file, rank == kGuest ? "BB" : "CC", 2, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

int main(int argc, char** argv) {
  int* base;
  char log[16] = {0};
  MPI_Comm team;
  const int fd = open("log", O_CREAT | O_RDWR, 0600);
  sleeper = getpid();
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&sleeper, 1, MPI_INT, kSleeper, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank == kSleeper, 0, &team);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &mutex);
  MPI_Win_set_errhandler(mutex, MPI_ERRORS_RETURN);
  if (rank == kSleeper) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kGuest, 0, mutex);
    MPI_File file = open_log(team);
    stop_in_next_write = 1;
    MPI_File_write(file, "AAAA", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
  } else {
    append(team, argc > 1);
  }
  if (rank != kGuest) MPI_Win_unlock(kGuest, mutex);
  MPI_Barrier(MPI_COMM_WORLD);
  const int ok = read(fd, log, sizeof log - 1) > 0 && strcmp(log, "AAAABBCC") == 0;
  printf("RESULT name=append_guest ok=%d log=%s\n", ok, log);
  MPI_Win_free(&mutex);
  return MPI_Finalize();
}
