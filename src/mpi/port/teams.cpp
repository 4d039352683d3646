#include "mpi/port/teams.hpp"

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {

std::uint32_t team_count() { return channel.page->teams; }

wire::TeamState team_state(std::uint32_t team) {
  static const auto& table =
      *new Mapping(channel.arena, channel.page->team_table, team_count() * sizeof(wire::TeamState),
                   Mapping::Use::kNeeded);
  return table.as<const std::atomic<wire::TeamState>>()[team];
}

std::uint64_t team_changes() { return channel.page->team_changes; }

void note_progress() {
  static bool is_noted = false;
  if (team_count() > 0 && !std::exchange(is_noted, true))
    tell_engine(wire::Note{wire::Milestone::kProgressed});
}

}  // namespace tidelock::mpi::port
