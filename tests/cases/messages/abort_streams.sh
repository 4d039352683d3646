#!/usr/bin/env bash
# abort_streams.sh BIN FORM: a C++ program's static log and unsynchronized std::cout must survive its MPI_Abort, and the status
# must be the abort's, whatever an exit handler does first. It calls MPI, hangs or crashes. With "quits" only the status counts.
. "$(dirname "$0")/../lib/common.sh"
form=${options[0]} options=()
cat > model.cpp <<'END'
#include <mpi.h>
#include <signal.h>
#include <unistd.h>
#include <fstream>
#include <iostream>
std::ofstream logged("run.log");
std::string form;
void handler() {
  if (form == "calls") MPI_Finalize(), MPI_Barrier(MPI_COMM_WORLD);
  if (form == "hangs") sleep(99);
  if (form == "crashes") raise(SIGSEGV);
  if (form == "quits") logged.flush(), std::cout.flush(), _exit(0);
}
int main(int argc, char** argv) {
  std::ios::sync_with_stdio(false);
  form = argv[1];
  MPI_Init(&argc, &argv);
  atexit(handler);
  logged << "the reason\n";
  std::cout << "the reason\n";
  MPI_Abort(MPI_COMM_WORLD, 7);
}
END
"$BIN/mpicxx" model.cpp -o model || exit 2
job -n 1 ./model "$form" > out 2> errors < /dev/null
expect "7, 2 reasons, 0 other errors" "$?, $(cat run.log out | grep -c 'the reason') reasons, $(grep -c MPI_Barrier errors) other errors"
