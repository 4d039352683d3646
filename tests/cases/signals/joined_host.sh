#!/usr/bin/env bash
# A rank runs on a host that has joined by --join. Signals to the job's first mpiexec must reach it like any other.
#   suspend: Ctrl-Z must stop it until the job is resumed.     user: SIGUSR1, twice.     term: it must get SIGTERM in time to save.
#   local: the job's first host is that of mpiexec.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 4; (umask 077; head -c 32 /dev/urandom > key)
cat > model.c <<'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t signals;
static void count(int signal) { ++signals; }
static void note(const char *form, int number) {
  char name[32];
  sprintf(name, form, number);
  fclose(fopen(name, "w"));
}
int main(int argc, char **argv) {
  MPI_Comm parent, both;
  signal(SIGUSR1, count);
  signal(SIGTERM, count);
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&parent);
  if ((both = parent) == MPI_COMM_NULL) {
    note("running", 0);
    while (access("joined", F_OK) != 0) usleep(10000);
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &both, MPI_ERRCODES_IGNORE);
  } else {
    note("pid.%d", getpid());
  }
  for (; access("end", F_OK) != 0; usleep(10000))
    if (parent != MPI_COMM_NULL) note("signals.%d", signals);
  MPI_Barrier(both);
  note("saved", 0);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
[[ $* == *local* ]] && login=2 || login=1
ip netns exec host$login "$BIN/mpiexec" --launcher-exec $W/rsh --key-file key -H 10.9.0.2,10.9.0.3 ./model > out 2>&1 &
job=$!
await_file running || exit 2
on 4 "$BIN/mpiexec" --join 10.9.0.2 --self 10.9.0.4 --key-file key > joiner 2>&1 &
until grep -qs joined joiner; do sleep 0.1; done
touch joined; await_file signals.0 || exit 2
rank=$(echo pid.*); rank=${rank#pid.}
ip netns pids host4 | grep -qx "$rank" || exit 2
await_state() { for _ in $(seq 150); do grep -q "^State:.$2" "/proc/$1/status" && return; sleep 0.1; done; return 1; }
wanted=0
case $2 in
  suspend) kill -TSTP $job; await_state $job T && await_state "$rank" T && sleep 2 && await_state "$rank" T &&
             kill -CONT $job && await_state "$rank" '[RS]' ;;
  user) kill -USR1 $job; await_file signals.1 && kill -USR1 $job && await_file signals.2 && sleep 2 && [ ! -e signals.3 ] ;;
  term) wanted=143; kill -TERM $job; await_file signals.1 && sleep 2 && [ ! -e signals.2 ] ;;
esac
reached=$((!$?))
kill -CONT $job; touch end; wait $job; status=$?
[ -e saved ] || reached=0
result joined_host $((reached && status == wanted)) "reached=$reached status=$status; $(tail -n 1 out)"
