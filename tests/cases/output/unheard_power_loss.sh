#!/bin/bash
# A host is cut from mpiexec, and its rank prints a result and ends. The host then loses power, just before the job's end. Unless the
# result is in the host's file by then, the job must fail. The control keeps its power, and must exit 0 with the result in that file.
#   plain: the program does not use MPI.
#   tolerant: it has a handler and makes an MPIX_ call, so the loss of a machine alone does not fail the job.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 4
cat > model.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
  const int rank = atoi(getenv("TIDELOCK_RANK"));
  if (!strstr(argv[1], "plain")) {
    MPI_Init(0, 0);
    if (strstr(argv[1], "tolerant")) {
      MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
      MPIX_Comm_agree(MPI_COMM_WORLD, &(int){1});
    }
    MPI_Finalize();
  }
  if (rank == 1) return 0;
  if (rank == 2) fclose(fopen("running", "w"));
  while (access(rank == 2 ? "cut" : "struck", F_OK) != 0) usleep(10000);
  if (rank == 2) puts("result 2");
}
END
"$BIN/mpicc" model.c -o model || exit 2
on 1 "$BIN/mpiexec" --timeout 50 --expel-after 8 --launcher-exec $W/rsh -H 10.9.0.2,10.9.0.3,10.9.0.4 ./model "${*:2}" > out 2> said &
job=$!
await_file running || exit 2
on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.4 drop' || exit 2
touch cut
while (($(pgrep -cx model) > 1)); do sleep 0.05; done
sleep 2  # in which the other hosts hear of that, and the host does not yet give up on mpiexec
if [[ $* != *control* ]]; then
  ip link delete port4
  ip netns pids host4 | xargs kill -KILL 2> /dev/null  # this lab's own processes, in its own PID namespace
fi
touch struck; wait $job; status=$?
kept=$(cat out tidelock-*.out 2> /dev/null | grep -c '^result 2')
[[ $* == *control* ]] && ok=$((status == 0 && kept)) || ok=$((status == 1 || kept))
result unheard_power_loss $ok "status $status, $kept results; it said [$(tail -n 1 said)]"
