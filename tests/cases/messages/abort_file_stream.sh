#!/usr/bin/env bash
# What a C++ program's file stream has buffered must survive its MPI_Abort. The control flushes it.
. "$(dirname "$0")/../lib/common.sh"
cat > model.cpp <<'END'
#include <mpi.h>
#include <fstream>
std::ofstream logged("run.log");
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  logged << "the reason\n";
  if (argc > 1) logged.flush();
  MPI_Abort(MPI_COMM_WORLD, 7);
}
END
"$BIN/mpicxx" model.cpp -o model || exit 2
job -n 1 ./model ${control:+control} 2> errors < /dev/null
expect "7, the reason" "$?, $(cat run.log)"
