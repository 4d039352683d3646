#!/bin/bash
# SIGTERM to the processes that `pkill -f mpiexec` would pick, by id; youngest first, to settle a race. The control signals mpiexec alone.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
family() { echo "$1"; for child in $(pgrep -P "$1"); do family "$child"; done; }
named() { for pid in $(family "$1"); do [[ $(cat /proc/$pid/comm) =~ $2 ]] && echo "$pid"; done; }
cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t warned;
static void warn(int signal) { warned = 1; }
int main(void) {
  MPI_Init(0, 0);
  signal(SIGTERM, warn);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready"), fflush(stdout);
  while (!warned) usleep(10000);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("saved");
  MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
"$bin/mpiexec" --timeout 40 -n 2 ./model < /dev/null > log 2>&1 & job=$!
for _ in $(seq 100); do grep -q ready log && break; sleep 0.1; done
[ "$2" = control ] && victims=$job || victims=$(named $job 'mpiexec|tidelock' | tac)
SECONDS=0; kill -TERM $victims; wait $job; status=$?
saved=$(grep -c saved log)
result term_by_name $((saved == 2 && SECONDS < 10)) saved=$saved seconds=$SECONDS status=$status
