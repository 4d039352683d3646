// mpiexec -n 3 --machines 3. Ranks 0 and 1 begin a nonblocking collective write, each under a lock.
// Rank 1 is paused, and loses its lock to rank 2. No MPI_Test of rank 0 may then take 2 s.
// With "control", rank 2 leaves that lock alone.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int sleeper;
static volatile sig_atomic_t is_late;

static void wake_sleeper(int number) {
  is_late |= number == SIGALRM;
  kill(sleeper, SIGCONT);
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, reports, done = 0, *base;
  MPI_Comm pair;
  MPI_Win win;
  MPI_File file;
  MPI_Request request;
  sleeper = getpid();
  signal(SIGALRM, wake_sleeper);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 2, rank, &pair);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(pair, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  const int target = rank == 0 ? 0 : 2;
  if (rank < 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    MPI_Win_flush(target, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);

  if (rank == 2) {
    MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, control ? 1 : target, 0, win);
    MPIX_Win_reclaim_count(win, control ? 1 : target, &reports);
    MPI_Win_unlock(control ? 1 : target, win);
    MPI_Send(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    if (rank == 0) MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_File_iwrite_at_all(file, 0, &rank, rank == 0, MPI_INT, &request);
    if (rank == 1) {
      MPI_Send(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
      raise(SIGSTOP);
    }
    for (const double began = MPI_Wtime(); rank == 0 && !done && MPI_Wtime() - began < 5;) {
      alarm(2);
      MPI_Test(&request, &done, MPI_STATUS_IGNORE);
      alarm(0);
      usleep(1000);
    }
    if (rank == 0) wake_sleeper(0);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_unlock(target, win);
  }
  if (rank == 0) printf("RESULT name=asks_paused ok=%d\n", !is_late);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return is_late;
}
