#!/usr/bin/env bash
# What a C++ file stream has buffered before a save must outlive the rank, since no later attempt writes it again. The control flushes it.
. "$(dirname "$0")/../lib/common.sh"
cat > model.cpp <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <csignal>
#include <fstream>
int main(int argc, char** argv) {
  double field = 0;
  MPI_Count step;
  MPI_Init(&argc, &argv);
  MPIX_State_protect("field", &field, 1, MPI_DOUBLE);
  MPIX_State_restore(MPI_COMM_WORLD, "run", &step);
  std::ofstream history("history", std::ios::app);
  if (step < 0) {
    history << "step 1\n";
    if (argc > 1) history.flush();
    MPIX_State_save(MPI_COMM_WORLD, "run", 1);
    std::raise(SIGKILL);
  }
  return MPI_Finalize();
}
END
"$BIN/mpicxx" model.cpp -o model || exit 2
job -n 1 --team-size 1 ./model ${control:+control} > out 2>&1 < /dev/null
expect "0, step 1" "$?, $(cat history)"
