#!/bin/bash
# stay_after_end.sh BIN [control | stop]. Every rank of a job on three hosts finalizes and exits 0 within 2 s. Host 3 loses its power after its
# rank has ended, just before rank 0 does. The job is complete long before its time limit of 10 s, so it must exit 0. control: no fault.
# stop: `tidelock stop` comes in place of the time limit.
. "$(dirname "$0")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  if (me == 0) fclose(fopen("finalized", "w"));
  while (me == 0 && access("leave", F_OK)) usleep(1000);
  return 0;
}
C
"$BIN/mpicc" model.c -o model || exit 2
[ "$2" = stop ] && limit=40 || limit=10
on 1 setsid -w timeout -k 2 50 "$BIN/mpiexec" -n 3 --timeout $limit --hostfile hostfile --launcher-exec $W/rsh ./model > out 2>&1 & job=$!
await_file finalized || exit 2; sleep 0.5
[ "$2" = control ] || ip link set port3 nomaster
touch leave; began=$SECONDS
[ "$2" = stop ] && { sleep 4; on 1 "$BIN/tidelock" stop; }
wait $job; status=$?; cat out
result stay_after_end $((status == 0 && SECONDS - began < 25)) status=$status seconds=$((SECONDS - began))
