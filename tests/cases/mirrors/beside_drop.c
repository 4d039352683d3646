// Rank 0 makes and drops a name again and again. Rank 1 only opens it, or only syncs it. No machine
// is lost.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, calls = 0, wrong = 0, over = 0, class, n;
  char text[MPI_MAX_ERROR_STRING] = "";
  MPI_Win win;
  MPI_Request end;
  MPI_Count task;
  long x = 0;
  const char *call = argv[1], *kind = argv[2];
  int control = argc > 3;
  MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_State_protect("x", &x, 1, MPI_LONG);
  for (int round = 0; round < 40; round++) {
    if (rank == 0) {
      if (*kind == 'w') MPIX_Win_open("name", 64, 1, MPI_INFO_NULL, &win), MPI_Win_free(&win);
      if (*kind == 'c') MPIX_State_save(MPI_COMM_SELF, "name", round);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      usleep(3000);
      if (!control) MPIX_Checkpoint_drop("name");
    } else
      MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Ibarrier(MPI_COMM_WORLD, &end);
    for (over = 0; !over; MPI_Test(&end, &over, MPI_STATUS_IGNORE)) {
      if (rank == 0) continue;
      int error = *call == 'o' ? MPIX_Win_open("name", 64, 1, MPI_INFO_NULL, &win)
                               : MPIX_Checkpoint_sync("name");
      if (*call == 'o' && !error) MPI_Win_free(&win);
      MPI_Error_class(error, &class), calls++;
      if (error && !(*call == 's' && class == MPIX_ERR_NO_CHECKPOINT))
        wrong++, MPI_Error_string(error, text, &n);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && control) MPIX_Checkpoint_drop("name");
  }
  if (rank == 1) printf("wrong=%d of %d calls in 40 rounds: %s\n", wrong, calls, text);
  MPI_Finalize();
}
