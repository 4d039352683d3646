#include "protocol/ensemble/suspicion.hpp"

namespace tidelock::protocol::ensemble {

bool Suspicion::may_be_machines_fault(std::uint32_t member, const AttemptResult& result) const {
  return result.suspect &&
         std::ranges::none_of(members_.at(member).suspects, [&](const auto& each) {
           return each.first == result.cause && each.second != result.suspect;
         });
}

// A member with budget to spare does not wait for another machine after only one failure.
void Suspicion::ended(std::uint32_t member, const AttemptResult& result, bool is_excused) {
  Trail& trail = members_.at(member);
  if (result.cause == AttemptCause::kNone) {
    for (const MachineId machine : trail.last_on) troubled_.erase(machine);
    members_.erase(member);
  } else if (result.suspect) {
    troubled_.insert(trail.last_on.begin(), trail.last_on.end());
    trail.failed_on.insert(trail.last_on.begin(), trail.last_on.end());
    trail.must_move = is_excused || !trail.suspects.empty();
    trail.suspects.emplace_back(result.cause, *result.suspect);
  }
}

auto Suspicion::to_avoid(std::uint32_t member) const -> std::vector<Machines> {
  const auto found = members_.find(member);
  if (found == members_.end() || !found->second.must_move) return {};
  const Trail& trail = found->second;
  Machines all = troubled_;
  all.insert(trail.failed_on.begin(), trail.failed_on.end());
  return {all, trail.failed_on, {trail.suspects.back().second}};
}

}  // namespace tidelock::protocol::ensemble
