// While rank 0 waits for rank 1 in a checkpoint call, another of its threads locks its segment and
// keeps it past --hold-limit. So the call is refused its own lock at rank 0 alone. It must end with
// the same error at both ranks, and change nothing. With "control" the thread unlocks at once.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static MPI_Win win;
static int control;

static void hung(int s) { printf("RESULT name=own_lock_refused ok=0\n"), fflush(stdout), _exit(1); }

static void* hold(void* unused) {
  usleep(500000);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  if (control) MPI_Win_unlock(0, win);
  MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (!control) MPI_Win_unlock(0, win);
  return NULL;
}

int main(int c, char** v) {
  const int restores = !strcmp(v[1], "restore");
  int rank, level, classes[2];
  long* cell;
  MPI_Count step = 0;
  pthread_t holder;
  control = !strcmp(v[c - 1], "control");
  MPI_Init_thread(&c, &v, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *cell = 1;
  if (MPIX_Win_checkpoint(win, "cell", 1)) return 2;
  signal(SIGALRM, hung), alarm(12);
  if (rank == 0) pthread_create(&holder, NULL, hold, NULL);
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Error_class(
      restores ? MPIX_Win_restore(win, "cell", &step) : MPIX_Win_checkpoint(win, "cell", 2),
      &classes[rank]);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) pthread_join(holder, NULL);
  MPI_Allgather(MPI_IN_PLACE, 1, MPI_INT, classes, 1, MPI_INT, MPI_COMM_WORLD);
  const int ok = classes[0] == classes[1] && (classes[0] == MPI_SUCCESS) == control &&
                 !MPIX_Win_restore(win, "cell", &step) && step == (control && !restores ? 2 : 1);
  alarm(0),
      printf("RESULT name=own_lock_refused ok=%d classes=%d,%d\n", ok, classes[0], classes[1]);
  MPI_Finalize();
  return !ok;
}
