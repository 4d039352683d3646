#include "mpi/core/phase.hpp"

#include <cstdio>
#include <cstdlib>

#include "mpi/core/error.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi {

void throw_not_running() {
  throw Error(MPI_ERR_OTHER, "called {}",
              phase == Phase::kBeforeInit ? "before MPI_Init" : "after MPI_Finalize");
}

void end_job(int status, std::string_view cause) {
  if (phase == Phase::kRunning) {
    port::abort_job(status,
                    formatted("rank {} on {}: {}", port::my_rank(), port::machine_name(), cause));
  }
  std::fflush(nullptr);
  fmt::print(stderr, "tidelock: {}\n", cause);
  std::_Exit(status);
}

}  // namespace tidelock::mpi
