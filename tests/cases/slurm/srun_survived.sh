#!/usr/bin/env bash
# A job that srun has started survives the death of a rank. Its status must be 0. The control starts it with mpiexec.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 1
cat > model.c <<'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(void) {
  int rank;
  MPI_Init(0, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) raise(SIGKILL);
  if (MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS) puts("survived");
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
start=(srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -n 2); [[ $2 == control ]] && start=(salloc -Q -n 2 "$BIN/mpiexec")
at 1 timeout 30 "${start[@]}" ./model > out 2>&1; status=$?
grep -q survived out || exit 2
result srun_survived $((status == 0)) status=$status
