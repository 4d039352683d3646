#!/usr/bin/env bash
# Rank 0 sends a step to an output server, saves it, and is killed. No later attempt writes that step again. In the control the server flushes.
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int team, teams, attempt, rank, step = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  if (attempt > 1) return MPI_Finalize();
  MPI_Bcast(&step, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    FILE* history = fopen("history", "w");
    fprintf(history, "step %d\n", step);
    if (argc > 1) fflush(history);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPIX_State_protect("step", &step, 1, MPI_INT);
    MPIX_State_save(MPI_COMM_SELF, "run", step);
    raise(SIGKILL);
  }
  pause();
}
END
"$BIN/mpicc" model.c -o model || exit 2
job -n 2 --team-size 2 ./model ${control:+control} > out 2>&1 < /dev/null
expect "0, step 1" "$?, $(cat history)"
