// A rank that fails as its argument says, or else waits for the others.
#include <mpi.h>

#include <string_view>

int main(int argc, char** argv) {
  const std::string_view fate = argv[1];
  if (fate == "early-exit") return 127;
  MPI_Init(&argc, &argv);
  if (fate == "abort") MPI_Abort(MPI_COMM_WORLD, 5);
  if (fate != "none") return fate == "exit" ? 2 : 0;
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
