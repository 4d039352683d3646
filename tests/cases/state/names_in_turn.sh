#!/usr/bin/env bash
# A rank offers 300 names in turn for three intervals. The first must have been saved by then. The control has 50.
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  char name[16];
  MPI_Count step = 0, saved;
  MPI_Init(&argc, &argv);
  MPIX_State_protect("step", &step, 1, MPI_COUNT);
  for (const double end = MPI_Wtime() + 6; MPI_Wtime() < end; usleep(100000), step++)
    for (int each = 0; each < (argc > 1 ? 50 : 300); each++)
      sprintf(name, "tile%d", each), MPIX_State_offer(MPI_COMM_WORLD, name, step);
  MPIX_State_restore(MPI_COMM_WORLD, "tile0", &saved);
  puts(saved >= 0 ? "saved" : "never saved");
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
expect saved "$(job -n 1 --checkpoint-every 2 ./model ${control:+control} 2>&1 < /dev/null)"
