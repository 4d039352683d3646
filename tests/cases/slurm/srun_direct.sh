#!/usr/bin/env bash
# srun starts the ranks itself, with no mpiexec.
#   plain: on one node and several, in C and Fortran, behind a wrapper, and with each way to end.
#   losses: a killed rank is respawned, and then the survivors of a node's power loss finish.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=120; . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 3
"$BIN/mpicc" "$LIB/healer.c" -o model && "$BIN/mpicc" "$HERE/srun_endings.c" -o endings || exit 2
direct() { at 1 timeout 40 srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 "$@" > out 2>&1; }
check() {  # STATUS COUNT LINE: of the command before
  local status=$?
  [[ $status =~ ^($1)$ && $(grep -c "$3" out) =~ ^($2)$ ]] || result srun_direct 0 "wanted $*, got $status: $(cat out)"
}
if [[ $2 == plain ]]; then
  direct -N1 -n2 ./model plain; check 0 2 '^sum 1$'
  direct -N3 -n5 -m cyclic sh -c './model plain && echo after'; check 0 10 '^sum 10$\|^after$'
  check 0 10 .
  printf '%s\n' 'use mpi_f08' 'integer :: n = 1' 'call MPI_Init()' 'call MPI_Allreduce(MPI_IN_PLACE, n, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)' \
    'call MPI_Finalize()' 'print "(a,i0)", "ranks ", n' end > count.f90
  "$BIN/mpifort" count.f90 -o count || exit 2
  direct -N2 -n4 ./count; check 0 4 '^ranks 4$'
  direct -N2 -n4 ./endings tool; check 0 4 '^sum 0$'
  (umask 077; head -c 32 /dev/urandom > key)
  direct -N2 -n2 -w node2,node3 sh -c "$BIN/mpiexec -H node2,node3 --self \$SLURMD_NODENAME --key-file key ./endings tool"; check 0 2 '^sum 0$'
  direct -N2 -n4 ./endings status; check 7 4 '^finished$'
  direct -N3 -n3 "${tracked[@]}" ./model plain; check 0 3 .
  direct -N3 -n3 ./endings abort; check 143 1 'task 1: Exited with exit code 7'
  direct -N3 -n3 ./endings crash; check '137|143' 0 '^finished$'
  for signal in USR1 INT TERM; do
    direct -N2 -n2 "${tracked[@]}" ./endings signal &
    await_file running && at 1 scancel --signal=$signal "$(cat running).0" && rm running
    wait $!; check 0 2 '^signals 1$'
  done
  TIDELOCK_SRUN_OPTIONS='--start-timeout 1' direct -N2 -n2 sh -c '[ $SLURM_PROCID = 0 ] || ./model plain'; check '[1-9][0-9]*' 1 'not every task called MPI_Init'
  TIDELOCK_SRUN_OPTIONS='-ppn 1' direct -n2 ./model plain; check '[1-9][0-9]*' 2 "cannot have '-ppn'"
  # Only some tasks meet these two mistakes. The rest must not wait for them.
  TIDELOCK_SRUN_OPTIONS='--iface ib0' direct -N2 -n4 ./model plain; check 16 2 'no interface ib0'
  mkdir node2 node3; cp -p key node2
  TIDELOCK_SRUN_OPTIONS='--key-file key' direct -n4 -w node2,node3 sh -c 'cd $SLURMD_NODENAME; exec ../model plain'
  check 16 1 'task 2 on node3 could not start'
  touch libpmi2.so.0
  direct -n2 env LD_LIBRARY_PATH=$W ./model plain; check '[1-9][0-9]*' 2 "put Slurm's libpmi2"
else
  direct -N3 -n6 sh -c 'echo $$ > pid$SLURM_PROCID; exec ./model' &
  await_file running && rm running && kill -KILL "$(cat pid2)"
  wait $!; check 137 6 '^sum 15$'
  rm -f running
  TIDELOCK_SRUN_OPTIONS='--expel-after 5' direct -N3 -n6 ./model &
  await_file running || exit 2
  ip link delete port2
  ip netns pids host2 | xargs kill -KILL  # this lab's own processes, in its own PID namespace
  while [[ $(grep -c '^sum' out) != 4 ]] && kill -0 $!; do sleep 0.1; done
  at 1 scontrol update nodename=node2 state=down reason=lost
  wait $!; check '[0-9]|[0-9][0-9]' 4 '^sum 6$'
fi
result srun_direct 1
