#!/usr/bin/env bash
# Two teams use one State name by mistake, and the second restores after the first has ended. It must be refused, or find nothing.
# In the control each has a name of its own.
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  int team, teams, attempt;
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPIX_Team_info(&team, &teams, &attempt);
  const char* name = team == 1 && argc > 1 ? "other" : "run";
  int answer = team;
  MPIX_State_protect("answer", &answer, 1, MPI_INT);
  if (team == 1 && system("until grep -qs team_ended events; do sleep 0.05; done") != 0) return 2;
  MPIX_State_restore(MPI_COMM_WORLD, name, &step);
  MPIX_State_save(MPI_COMM_WORLD, name, 1);
  printf("team %d has the answer of team %d\n", team, answer);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
job -n 2 --team-size 1 --events events ./model ${control:+control} > out 2>&1 < /dev/null
status=$?
[[ $status != 124 ]] || { cat out; exit 2; }
expect 0 "$(grep -c 'team 1 has the answer of team 0' out)" "status $status"
