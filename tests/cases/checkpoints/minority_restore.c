/* The program of minority_restore.sh. Rank 0 saves step 1 and keeps restoring it. Once rank 0 is
 * expelled, rank 1 saves step 2 under the same name. No restore that begins after that save has
 * returned may give step 1. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const char* name = argv[1];
  int rank;
  long* state;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) *state = 1, MPIX_Win_checkpoint(win, name, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  if (rank == 1) {
    puts("ready");
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE); /* fails at the expulsion */
    *state = 2;
    if (MPIX_Win_checkpoint(win, name, 2) == MPI_SUCCESS)
      fclose(fopen("saved", "w")), printf("saved at %.2f\n", MPI_Wtime() - start);
    while (access("judged", F_OK) && MPI_Wtime() - start < 40) usleep(10000);
  }
  if (rank == 0) {
    int stale = 0, error = 0;
    double first = 0, last = 0;
    while (!error && MPI_Wtime() - start < 35) {
      MPI_Count step = 0;
      const int newer_exists = access("saved", F_OK) == 0;
      error = MPIX_Win_restore(win, name, &step);
      if (!error && newer_exists && step == 1) last = MPI_Wtime(), first = stale++ ? first : last;
      usleep(5000);
    }
    printf(
        "RESULT name=minority_restore ok=%d older_checkpoint_given=%d times over %.2f s, then "
        "error %d at %.2f\n",
        !stale, stale, last - first, error, MPI_Wtime() - start);
    fclose(fopen("judged", "w"));
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
