#!/usr/bin/env bash
# A program without a launcher leaves its queue unfinished, finalizes, and ends by _exit(0). The control uses exit.
. "$(dirname "$0")/../lib/common.sh"
cat > lone.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Count task;
  MPI_Init(&argc, &argv);
  MPIX_Queue_take(MPI_COMM_WORLD, "q", 5, 8, &task);
  MPI_Finalize();
  (argc > 1 ? exit : _exit)(0);
}
END
"$BIN/mpicc" lone.c -o lone || exit 2
setsid -w timeout -k 5 40 ./lone ${control:+control} > out 2>&1
expect "status 1" "status $?" "$(cat out)"
