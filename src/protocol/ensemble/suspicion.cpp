#include "protocol/ensemble/suspicion.hpp"

namespace tidelock::protocol::ensemble {

bool Suspicion::may_be_machines_fault(std::uint32_t member, const AttemptResult& result) const {
  return result.suspect &&
         std::ranges::none_of(members_.at(member).suspects, [&](const auto& each) {
           return each.first == result.cause && each.second != result.suspect;
         });
}

// A member with budget to spare does not wait for another machine after only one failure.
void Suspicion::ended(std::uint32_t member, const AttemptResult& result, bool is_excused,
                      bool is_at_limit) {
  Trail& trail = members_.at(member);
  if (result.cause == AttemptCause::kNone) {
    for (const MachineId machine : trail.last_on) troubled_.erase(machine);
    members_.erase(member);
  } else if (result.suspect) {
    troubled_.insert(trail.last_on.begin(), trail.last_on.end());
    trail.failed_on.insert(trail.last_on.begin(), trail.last_on.end());
    trail.must_move |= is_excused || !trail.suspects.empty();
    if (trail.suspects.empty() || trail.suspects.back().first != result.cause)
      trail.common = trail.last_on;
    std::erase_if(trail.common, [&](MachineId each) { return !trail.last_on.contains(each); });
    trail.suspects.emplace_back(result.cause, *result.suspect);
    // Nothing tells which machine has held up the others, or has spoiled the results.
    const bool is_guess =
        result.cause == AttemptCause::kStalled || result.cause == AttemptCause::kCheck;
    const bool is_cleared =
        is_guess && !trail.common.empty() && !trail.common.contains(*result.suspect);
    trail.likeliest = {is_cleared ? *trail.common.begin() : *result.suspect};
    if (is_excused) trail.excused_for = trail.likeliest;
    trail.outweighs_excuse =
        is_at_limit || std::ranges::count(trail.suspects, trail.suspects.back()) > 1;
  }
}

void Suspicion::inherit(std::uint32_t member, const Machines& unwanted) {
  Trail& trail = members_[member];
  trail.failed_on.insert(unwanted.begin(), unwanted.end());
  trail.excused_for = unwanted;
  trail.must_move = true;
}

auto Suspicion::to_avoid(std::uint32_t member) const -> std::vector<Machines> {
  const auto found = members_.find(member);
  if (found == members_.end() || !found->second.must_move) return {};
  const Trail& trail = found->second;
  Machines all = troubled_;
  all.insert(trail.failed_on.begin(), trail.failed_on.end());
  Machines both = trail.excused_for;
  both.insert(trail.likeliest.begin(), trail.likeliest.end());
  if (trail.outweighs_excuse) return {all, trail.failed_on, both, trail.likeliest};
  return {all, trail.failed_on, both, trail.excused_for, trail.likeliest};
}

}  // namespace tidelock::protocol::ensemble
