#include "mpi/core/phase.hpp"

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>

#include "mpi/core/error.hpp"
#include "mpi/port/flush.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi {
namespace {

// How their names begin.
constexpr std::array kLocalRoutines{
    "Cart_coords",     "Cart_get",       "Cart_rank",     "Cart_shift",
    "Cartdim_get",     "Comm_compare",   "Comm_get_",     "Comm_group",
    "Comm_rank",       "Comm_remote_",   "Comm_set_name", "Comm_size",
    "Comm_test_inter", "Dims_create",    "Finalize",      "Free_mem",
    "Get_address",     "Get_count",      "Get_elements",  "Get_processor_name",
    "Group_",          "Is_thread_main", "Op_",           "Pack",
    "Query_thread",    "Reduce_local",   "Status_",       "Topo_test",
    "Type_",           "Unpack",         "Win_get_",      "Win_shared_query",
    "Win_sync"};

}  // namespace

void check_outside_rank(std::string_view routine) {
  if (phase == Phase::kForked) {
    const auto fits = [&](const char* start) {
      return routine.starts_with(formatted("PMPI_{}", start));
    };
    if (std::ranges::any_of(kLocalRoutines, fits)) return;
    throw Error(MPI_ERR_OTHER, "called in a forked child of rank {}", port::my_rank());
  }
  throw Error(MPI_ERR_OTHER, "called {}",
              phase == Phase::kBeforeInit ? "before MPI_Init" : "after MPI_Finalize");
}

void end_job(int status, std::string_view cause, bool follows_death) {
  if (phase == Phase::kRunning) {
    port::abort_job(status,
                    formatted("rank {} on {}: {}", port::number_in_family(port::my_rank()),
                              port::machine_name(), cause),
                    follows_death);
  }
  static int exit_status = 0;
  exit_status = status;
  fmt::print(stderr, "tidelock: {}\n", cause);
  if (phase != Phase::kForked) port::flush_output_and([] { std::_Exit(exit_status); });
  std::fflush(nullptr);  // its other buffers are copies of the rank's
  std::_Exit(status);
}

}  // namespace tidelock::mpi
