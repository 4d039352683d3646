// Usage: bereft CALL. Errors are returned, and both ranks make that call. Rank 1 then crashes after
// the last message, so no call of rank 0 fails.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <string.h>

int main(int argc, char** argv) {
  int rank = 0;
  int number = 0;
  MPI_Count step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* call = argv[1];
  if (!strcmp(call, "team")) MPIX_Team_info(&number, &number, &number);
  if (!strcmp(call, "state")) MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  if (!strcmp(call, "drop")) MPIX_Checkpoint_drop("tide");
  while (!strcmp(call, "queue") && step != MPIX_TASK_NONE)
    MPIX_Queue_take(MPI_COMM_WORLD, "storms", 0, 0, &step);
  if (!strcmp(call, "window")) {
    MPI_Win win;
    MPIX_Win_open("tickets", 8, 1, MPI_INFO_NULL, &win);
    MPI_Win_free(&win);
  }
  if (!strcmp(call, "failed")) {
    MPI_Group failed;
    MPIX_Comm_get_failed(MPI_COMM_WORLD, &failed);
  }
  // Rank 0 has left all else behind by the time that this arrives.
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    (void)signal(SIGSEGV, SIG_DFL);
    (void)raise(SIGSEGV);
  }
  MPI_Finalize();
  return 0;
}
