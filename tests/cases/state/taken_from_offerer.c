/* Team 0 offers, saves, and offers again. Team 1 then restores the name and tries to save it, which
   must be refused. With "control" team 0 has made no offer before its save, so that the next one is
   a meeting. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void post(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name) {
  while (access(name, F_OK)) usleep(1000);
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm W = MPI_COMM_WORLD;
  int team, teams, attempt, class = 0;
  double eta = 0;
  MPI_Count step = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPIX_State_protect("eta", &eta, 1, MPI_DOUBLE);
  MPI_Comm_set_errhandler(W, MPI_ERRORS_RETURN);
  if (team == 0) {
    while (argc == 1 && step < 100) usleep(1000), MPIX_State_offer(W, "tide", ++step);
    MPIX_State_save(W, "tide", ++step);
    for (int i = 0; i < 20; i++) usleep(1000), MPIX_State_offer(W, "tide", ++step);
    post("offered"), await("tried");
    MPIX_State_restore(W, "tide", &step);
    printf("owner has eta=%g\n", eta);
  } else {
    await("offered");
    MPIX_State_restore(W, "tide", &step);
    eta = 1;
    MPI_Error_class(MPIX_State_save(W, "tide", step + 1), &class);
    printf("other is %s\n", class == MPI_ERR_ARG ? "refused" : "accepted");
    post("tried");
  }
  MPI_Finalize();
}
