#!/usr/bin/env bash
# The first component of a heterogeneous job reaches its time limit before the second. All ranks must
# get the 15 s that they need to save. control: both reach it. Slurm looks at limits every 30 s.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=120; . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
cat > model.c <<'END'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile sig_atomic_t is_told;
static void tell(int number) { is_told = number; }
int main(void) {
  signal(SIGTERM, tell);
  MPI_Init(0, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  fclose(fopen("running", "w"));
  while (!is_told) usleep(10000);
  for (int naps = 0; naps < 150; ++naps) usleep(100000);
  FILE* file = fopen("saves", "a");
  fputs("saved\n", file), fclose(file);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
printf '%s\n' '#!/bin/sh' "exec $BIN/mpiexec ./model" > job.sh
touch saves
at 1 sbatch -Q -t 10 -N 1 -n 1 : -t 10 -N 1 -n 1 job.sh
await_file running || exit 2
[ "$2" = control ] && job=1 || job=1+0
at 1 scontrol update jobid=$job endtime=now+1 || exit 2
while [ "$(at 1 squeue -h)" ] && [ "$(wc -l < saves)" != 2 ]; do sleep 0.5; done
result component_limit $(($(wc -l < saves) == 2)) "$(wc -l < saves) saves; $(cat slurm-*.out)"
