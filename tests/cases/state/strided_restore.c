/* Team 0 protects one of the three components of an array of cells. It saves, loses its machine,
   takes 3 s to start again, and restores. The other teams save a number ten times a second. With
   "control" all three components are protected, which is three times the bytes in one block. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm W = MPI_COMM_WORLD;
  int team, teams, attempt;
  MPI_Count step;
  MPIX_Team_info(&team, &teams, &attempt);
  if (team > 0) {
    double worst = 0;
    char name[40];
    MPIX_State_protect("worst", &worst, 1, MPI_DOUBLE);
    for (step = 0; access("done", F_OK); step++, usleep(100000)) {
      double began = MPI_Wtime();
      sprintf(name, "team %d.%d", team, (int)step % 8), MPIX_State_save(W, name, step);
      if (MPI_Wtime() - began > worst) worst = MPI_Wtime() - began;
    }
    printf("team %d attempt %d: its slowest save took %.1f s\n", team, attempt, worst);
    return MPI_Finalize();
  }
  const long n = 40000000;
  struct {
    float salt, u, v;
  }* cells = calloc(n, sizeof *cells);
  MPI_Datatype salt;
  MPI_Type_vector(n, argc > 1 ? 3 : 1, 3, MPI_FLOAT, &salt), MPI_Type_commit(&salt);
  MPIX_State_protect("salt", cells, 1, salt);
  if (attempt > 1) sleep(3);
  double began = MPI_Wtime();
  MPIX_State_restore(W, "tide", &step);
  printf("team 0 attempt %d restored step %lld in %.1f s\n", attempt, (long long)step,
         MPI_Wtime() - began),
      fflush(stdout);
  if (attempt == 1) {
    for (long i = 0; i < n; i++) cells[i].salt = 35;
    MPIX_State_save(W, "tide", 1);
    kill(0, SIGKILL); /* a stand-in machine is one process group */
  }
  fclose(fopen("done", "w"));
  return MPI_Finalize();
}
