// Which teams leave draining and slow machines.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "protocol/ensemble/step_rate.hpp"
#include "protocol/health/lag.hpp"
#include "protocol/health/machine_health.hpp"

namespace tidelock::protocol::ensemble {

struct Leaver {
  WorldId world{};
  std::uint64_t ranks = 0;  // that are on such machines
  double need = 0;          // of the worst of those

  void count_rank_on(const MachineHealth& machine) {
    if (machine.summary() == Health::kGood) return;
    ++ranks;
    need = std::max(need, machine.draining ? 2 : machine.slowness.share_lost());
  }
};

// Those that get some of the `free` slots, the neediest first.
inline std::set<WorldId> deal_room(std::vector<Leaver> teams, std::uint64_t free) {
  std::erase_if(teams, [](const Leaver& team) { return team.ranks == 0; });
  std::ranges::stable_sort(teams, std::greater(), &Leaver::need);
  std::set<WorldId> found;
  for (const Leaver& team : teams) {
    if (team.ranks > free) continue;
    free -= team.ranks;
    found.insert(team.world);
  }
  return found;
}

// Whether a team that has its last task stays on a machine whose ranks offer that many bytes.
inline bool stays_to_finish(std::optional<double> seconds_left, const MachineHealth& machine,
                            std::uint64_t bytes) {
  if (!seconds_left || machine.draining) return false;
  const double share = machine.slowness ? machine.slowness.share_lost() : 0.5;
  return !move_pays(*seconds_left, share, health::cost_of_move(bytes / 2));
}

}  // namespace tidelock::protocol::ensemble
