/* The guide's time loop in C: step, save, and after a loss respawn and restore. Ranks on a draining
   machine evict themselves. It makes the file "running" after its first save, and ends once "stop"
   exists. A restore that gives less than the last confirmed save prints LOST. */
#include <mpi-ext.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[512], confirmed;

static int run(MPI_Comm comm, MPI_Win win) {
  int me, error;
  long most;
  MPI_Count saved = 0;
  MPI_Comm_rank(comm, &me);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if ((error = MPI_Allreduce(&confirmed, &most, 1, MPI_LONG, MPI_MAX, comm))) return error;
  error = MPIX_Win_restore(win, "model", &saved);
  if (error == MPIX_ERR_NO_CHECKPOINT) saved = error = 0;
  if (!error && me == 0 && most > 0)
    printf("%s after step %ld; step %ld was saved\n", saved < most ? "LOST: resuming" : "resuming",
           (long)saved, most);
  for (long step = saved + 1; !error; step++) {
    int health, any[2];
    usleep(100000);
    MPIX_Comm_rank_health(comm, me, &health);
    any[0] = access("stop", F_OK) == 0, any[1] = health == MPIX_HEALTH_DRAINING;
    if ((error = MPI_Allreduce(MPI_IN_PLACE, any, 2, MPI_INT, MPI_LOR, comm)) || any[0]) break;
    state[0] = step;
    if ((step == 5 || any[1]) && !(error = MPIX_Win_checkpoint(win, "model", step))) {
      confirmed = step;
      fclose(fopen("running", "w"));
    }
    if (!error && health == MPIX_HEALTH_DRAINING) MPIX_Comm_evict(comm, me), pause();
  }
  return error;
}

int main(int argc, char** argv) {
  MPI_Comm comm, old;
  MPI_Win win;
  int error, me;
  setlinebuf(stdout);
  MPI_Init(&argc, &argv);
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) MPI_Comm_set_errhandler(comm = MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &me);
  for (;;) {
    if (!(error = MPI_Win_create(state, sizeof state, 8, MPI_INFO_NULL, comm, &win))) {
      if ((error = run(comm, win))) MPIX_Win_revoke(win), MPIX_Comm_revoke(comm);
      MPI_Win_free(&win);
    }
    int done = !error;
    if (!MPIX_Comm_agree(comm, &done) && done) break;
    old = comm;
    while ((error = MPIX_Comm_respawn(old, &comm)) == MPI_ERR_SPAWN || error == MPIX_ERR_NO_SPARE)
      usleep(200000);
    if (error) exit(0); /* this machine is out of the job */
  }
  if (me == 0) printf("finished\n");
  return MPI_Finalize();
}
