// The records that tell of teams.
#include <algorithm>

#include "launch/machine/event_recorder.hpp"
#include "protocol/ensemble/history.hpp"

namespace tidelock::launch {

// An attempt's first machine that is not lost tells of it, and else the job's first live one.
// Returns null if that is another.
Json* EventRecorder::record_of_team(std::string_view event, WorldId world) {
  const WorldEntry& entry = directory_->world(world);
  std::vector<MachineId> machines;
  for (Rank rank = entry.first; rank < entry.end; ++rank) {
    const MachineId machine = directory_->machine_of(rank);
    if (std::ranges::count(machines, machine) == 0) machines.push_back(machine);
  }
  const auto teller =
      std::ranges::find_if(machines, [this](MachineId each) { return !is_final(states_[each]); });
  if (teller == machines.end() ? !is_first_live() : *teller != self_) return nullptr;
  Strings hosts;
  for (const MachineId machine : machines) hosts.push_back(plan_.hosts[machine].name);
  const auto [team, attempt] = AttemptId::of(entry);
  fresh_.push_back(record(event, machines[0]));
  fresh_.back().update(
      {{"team", team}, {"attempt", attempt}, {"first_rank", entry.first}, {"hosts", hosts}});
  return &fresh_.back();
}

void EventRecorder::team_started(WorldId world) { record_of_team("team_started", world); }

void EventRecorder::team_ended(WorldId world, const protocol::AttemptResult& result) {
  Json* entry = record_of_team("team_ended", world);
  if (entry == nullptr) return;
  using enum protocol::AttemptCause;
  const auto cause = result.cause == kNone && result.status != 0 ? kProgram : result.cause;
  entry->update({{"cause", name_of(protocol::ensemble::ending_for(cause))},
                 {"status", result.status},
                 {"reason", result.reason}});
}

void EventRecorder::team_waits(std::uint32_t team) {
  if (!is_first_live()) return;
  fresh_.push_back(record("team_waiting", self_));
  fresh_.back()["team"] = team;
}

}  // namespace tidelock::launch
