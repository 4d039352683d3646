#!/usr/bin/env bash
# A Slurm job inherits the variables of whatever submitted it. It must still run on its own allocation, of 3 nodes with 2 tasks each.
#   heterogeneous: a heterogeneous job submits it.
#   task:          a program that srun has started submits it.
#   script:        a rank's script submits it, and it starts its program with srun.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=100; . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 3
cat > model.c <<'END'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
  int rank, size;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0) printf("%d ranks\n", size);
  MPI_Finalize();
  return rank == 0 && argc > 1 && system(argv[1]) != 0;
}
END
"$BIN/mpicc" model.c -o model || exit 2
start=$BIN/mpiexec; [[ $2 == script ]] && start='srun --mpi=pmi2'
printf '%s\n' '#!/bin/sh' '#SBATCH --nodes=3 --ntasks=6' "$start ./model" 'echo status $?; touch finished' > second.sh
submit='sbatch -Q -o second.out second.sh'
case $2 in
  heterogeneous) lines=('#SBATCH -N1 -n1 --exclusive' '#SBATCH hetjob' '#SBATCH -N1 -n2 --exclusive' "$BIN/mpiexec ./model && $submit") ;;
  task) lines=('#SBATCH -N3 -n3' "srun --mpi=pmi2 ./model '$submit'") ;;
  script) lines=('#SBATCH -N3 -n3' "$BIN/mpiexec sh -c './model; [ \$SLURM_PROCID != 0 ] || $submit'") ;;
esac
printf '%s\n' '#!/bin/sh' "${lines[@]}" > first.sh
at 1 sbatch -Q -o first.out first.sh
await_file finished || { tail ./*.out; exit 2; }
got=$(grep -hv '^srun: .*cpu binding' first.out second.out | tr '\n' ' ')
[[ $got == '3 ranks 6 ranks status 0 ' ]] && ok=1 || ok=0
result resubmitted_mixed $ok "$got"
