#!/usr/bin/env bash
# No fault. Rank 0 enlarges the pipe of its input, as tools that splice do. It must get all of it. With
# "control" it leaves the size.
. "$(dirname "$0")/../lib/common.sh"
cat > count.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc == 1) fcntl(0, F_SETPIPE_SZ, 1 << 20);
  long bytes = 0;
  while (getchar() != EOF) bytes++;
  printf("%ld\n", bytes);
  return MPI_Finalize();
}
END
"$BIN/mpicc" count.c -o count || exit 2
expect 6888896 "$(seq 1000000 | LIMIT=10 job -n 1 ./count ${control:+plain})"
