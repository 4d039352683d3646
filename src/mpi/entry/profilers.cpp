#include "mpi/entry/profilers.hpp"

#include <dlfcn.h>

#include "base/format.hpp"
#include "mpi/creation/new_world.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/teams.hpp"

namespace tidelock::mpi {

void warn_of_partial_profile() {
  if (port::my_rank() != port::world_start()) return;
  const auto [team, attempt] = port::attempt_of(port::my_rank());
  const bool is_later_team = port::team_count() > 0 && attempt > 1;
  if (!is_later_team && respawned_comm() == MPI_COMM_NULL) return;
  if (dlsym(RTLD_DEFAULT, "MPI_Finalize") == dlsym(RTLD_DEFAULT, "PMPI_Finalize")) return;
  fmt::print(stderr,
             "Tidelock: a profile from {} covers only that, and may replace another; tidelock "
             "report has the whole run\n",
             is_later_team ? formatted("attempt {} of team {}", attempt, team)
                           : formatted("the new world of rank {}", port::my_rank()));
}

}  // namespace tidelock::mpi
