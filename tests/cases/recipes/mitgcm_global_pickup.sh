#!/usr/bin/env bash
# With globalFiles, each rank writes its tile into one pickup. Rank 1's machine crashes before it has. The file
# has its full size, with zeros for that tile. mitgcm.py resumes from it, and the member is done with a wrong state.
# The preloaded library only holds rank 1 at that moment, to force the race.
# usage: mitgcm_global_pickup.sh BIN [control]     The control holds the last rank, so the file is short.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/gyre.sh"
sed -i 's/nTimeSteps=10,/nTimeSteps=40,/; s/pChkptFreq=.*/pChkptFreq=24000.,/; /^#/d; s/&PARM01/&\n globalFiles=.TRUE.,/' input/data
victim=1
[[ $control ]] && victim=3
cat > hold.c <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open(const char *path, int flags, int mode) {
  int (*rank_of)(const int *, int *, int *) = dlsym(RTLD_DEFAULT, "mpi_comm_rank_"), world = WORLD, rank = -1, error;
  if (rank_of && strstr(path, "pickup.0000000020.data") && atoi(getenv("TIDELOCK_ATTEMPT")) == 1) rank_of(&world, &rank, &error);
  while (rank == VICTIM) pause();
  return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}
END
printf '%s\n' 'use mpi' 'print "(i0)", MPI_COMM_WORLD' end > world.f90
"$BIN/mpifort" world.f90 -o world && cc -w -shared -fPIC -DWORLD="$(./world)" -DVICTIM=$victim hold.c -o hold.so || exit 2
if ! ensemble calm; then
  grep -q globalFiles calm/0/1/stderr && result 1 refused
  result 0 "the calm run failed"
fi
ensemble runs --machines 5 --slots 1 -x "LD_PRELOAD=$PWD/hold.so" &
for _ in {1..300}; do [[ -s runs/0/1/pickup.0000000020.meta ]] && break; sleep 0.1; done
sleep 1
"$BIN/tidelock" fault kill --machine $victim > /dev/null || result 0 "the rank was not held"
wait $!
status=$?
cmp -s {calm,runs}/0/done/pickup.0000000040.data && result 1 "$(grep 'starting from' runs/0/done/stderr)"
result 0 "status $status, and the final state differs; $(grep 'starting from' runs/0/done/stderr)"
