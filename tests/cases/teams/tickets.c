/* Each team draws tickets from a mirrored window under its lock, as the manual shows, until the
 * file "stop" exists. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int team, teams, attempt, rank, reports;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  if (rank == 0) {
    MPIX_Win_open("tickets", 8, 8, MPI_INFO_NULL, &win);
    while (access("stop", F_OK) != 0) {
      int64_t one = 1, ticket;
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
      MPIX_Win_reclaim_count(win, 0, &reports);
      if (reports > 0) MPIX_Win_repaired(win, 0);
      MPI_Fetch_and_op(&one, &ticket, MPI_INT64_T, 0, 0, MPI_SUM, win);
      MPI_Win_flush(0, win);
      /* The last team takes a second over one ticket, so that the script can choose the moment. */
      if (team == teams - 1 && ticket > 100 && access("held", F_OK) != 0)
        fclose(fopen("held", "w")), sleep(1);
      MPI_Win_unlock(0, win);
      usleep(5000);
    }
    MPI_Win_free(&win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("team %d is done in attempt %d\n", team, attempt);
  MPI_Finalize();
}
