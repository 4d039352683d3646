#!/bin/bash
# The agent is killed while the ranks run under `timeout`. The control has no wrapper.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
family() { echo "$1"; for child in $(pgrep -P "$1"); do family "$child"; done; }
named() { for pid in $(family "$1"); do [[ $(cat /proc/$pid/comm) =~ $2 ]] && echo "$pid"; done; }
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  MPI_Init(0, 0);
  puts("ready"), fflush(stdout);
  for (;;) usleep(100000), MPI_Barrier(MPI_COMM_WORLD);
}
C
"$bin/mpicc" model.c -o model || exit 2
[ "$2" = control ] && wrapper= || wrapper="timeout 100"
"$bin/mpiexec" --timeout 20 -n 2 $wrapper ./model < /dev/null > log 2>&1 & job=$!
for _ in $(seq 100); do [ "$(grep -c ready log)" = 2 ] && break; sleep 0.1; done
ranks=$(named $job '^model$')
kill -KILL $(named $job tidelock-agent); wait $job; sleep 8
left=0
for pid in $ranks; do [[ /proc/$pid/cwd -ef . ]] && left=$((left + 1)) && kill -KILL $pid; done
result agent_orphans $((left == 0)) ranks_left=$left
