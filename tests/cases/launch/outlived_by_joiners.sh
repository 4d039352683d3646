#!/usr/bin/env bash
# Two hosts join by themselves, and then both hosts of mpiexec are drained. It must wait for the job, and give its status.
#   interrupt: it must end the job on Ctrl-C.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 5; (umask 077; head -c 32 /dev/urandom > key)
cat > model.c <<'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK) != 0) usleep(10000); }
int main(int argc, char **argv) {
  MPI_Comm parent, children;
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&parent);
  if (parent == MPI_COMM_NULL) {
    fclose(fopen("running", "w"));
    await("joined");
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
    MPI_Comm_disconnect(&children);
    return MPI_Finalize();
  }
  MPI_Comm_disconnect(&parent);
  fclose(fopen("spawned", "w"));
  await("end");
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
ip netns exec host1 env --default-signal=INT "$BIN/mpiexec" --launcher-exec $W/rsh --key-file key -H 10.9.0.2,10.9.0.3 ./model > out 2>&1 &
job=$!
await_file running || exit 2
for host in 4 5; do on $host "$BIN/mpiexec" --join 10.9.0.2 --self 10.9.0.$host --key-file key >> joiners 2>&1 & done
until [[ $(grep -cs joined joiners) == 2 ]]; do sleep 0.1; done
touch joined; await_file spawned || exit 2
for host in 2 3; do
  on 4 "$BIN/tidelock" drain 10.9.0.$host --host 10.9.0.4 --key-file key > /dev/null || exit 2
  while [[ $(ip netns pids host$host) ]]; do sleep 0.1; done
done
sleep 1
if [[ $2 == interrupt ]]; then wanted=130; kill -INT $job; else wanted=0; touch end; fi
wait $job; status=$?
((status == wanted)) && wait
result outlived_by_joiners $((status == wanted)) "status $status; $(tail -n 1 out)"
