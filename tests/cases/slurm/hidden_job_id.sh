#!/usr/bin/env bash
# A batch script hides its job's id from mpiexec, and gives it to the ranks. They must still form one world.
# With "control" the ranks do not get it.
# shellcheck source=/dev/null
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
cat > size.c <<'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int size;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("%d\n", size);
  return MPI_Finalize();
}
END
"$BIN/mpicc" size.c -o size || exit 2
name=SLURM_JOB_ID; [[ $2 == control ]] && name=OTHER
at 1 sbatch -Q -N 1 -n 2 -o log --wrap "env -u SLURM_JOB_ID timeout 20 $BIN/mpiexec -n 2 -x $name=\$SLURM_JOB_ID ./size > out; touch over"
await_file over || exit 2
result hidden_job_id $(($(grep -cx 2 out) == 2)) "sizes=$(xargs < out)"
