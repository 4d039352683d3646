#!/bin/bash
# A scheduler sends SIGTERM to every process of the job, mpiexec first. The ranks' handler works once, and their save takes 6 s.
# usage: long_save.sh BIN [named | control]. named: to those whose command line has the program, as by `pkill -f`. The control signals the ranks alone.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
family() { echo "$1"; for child in $(pgrep -P "$1"); do family "$child"; done; }
cat > model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t warned;
static void warn(int signal) { warned = 1; }
int main(void) {
  MPI_Init(0, 0);
  sigaction(SIGTERM, &(struct sigaction){.sa_handler = warn, .sa_flags = SA_RESETHAND}, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("ready %d\n", getpid()), fflush(stdout);
  while (!warned) usleep(10000);
  sleep(6);
  MPI_Barrier(MPI_COMM_WORLD);
  puts("saved");
  MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
"$bin/mpiexec" --timeout 40 -n 2 --machines 2 ./model < /dev/null > log 2>&1 & job=$!
for _ in $(seq 100); do [ "$(grep -c ready log)" = 2 ] && break; sleep 0.1; done
case $2 in
  control) victims=$(awk '{print $2}' log) ;;
  named) victims=$(for pid in $(family $job); do grep -qz '^./model$' /proc/$pid/cmdline && echo "$pid"; done) ;;
  *) victims=$(family $job) ;;
esac
kill -TERM $victims; wait $job; status=$?; cat log
saved=$(grep -c saved log)
echo "RESULT name=long_save ok=$((saved == 2)) saved=$saved status=$status"; [ "$saved" = 2 ]
