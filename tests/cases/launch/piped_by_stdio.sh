#!/usr/bin/env bash
# Rank 0 reads 71 MB of lines from `cat`, through stdio. The input must not keep stalling for the agent's tick.
# With "control" the file is redirected.
# shellcheck disable=SC2002,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > reader.c <<'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  MPI_Init(NULL, NULL);
  char line[64];
  long lines = 0, stalls = 0;
  double start = MPI_Wtime(), last = start;
  for (; fgets(line, sizeof line, stdin); ++lines) {
    double now = MPI_Wtime();
    stalls += now - last > 0.04;
    last = now;
  }
  printf("%ld %ld %.2f\n", lines, stalls, last - start);
  return MPI_Finalize();
}
END
"$BIN/mpicc" -O1 reader.c -o reader || exit 2
seq 9000000 > input
if [[ $control ]]; then job -n 1 ./reader < input; else cat input | job -n 1 ./reader; fi > out
read -r lines stalls seconds < out
result $((lines == 9000000 && stalls < 8)) "lines=$lines stalls=$stalls seconds=$seconds"
