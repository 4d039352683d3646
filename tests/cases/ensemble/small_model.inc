# shellcheck shell=bash
# Sourced after ../lib/common.sh.
cat > model.c <<'END'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  usleep(300000);  // reads its input
  MPI_Init(&argc, &argv);
  puts("normal end");
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
ensemble() { setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs -n 1 "$@" < /dev/null; }
count_done() { find runs -name 'done' | wc -l; }
