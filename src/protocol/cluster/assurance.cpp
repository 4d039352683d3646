#include "protocol/cluster/assurance.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {

Time Assurance::review(const Detector& detector, const MachineSet& electorate,
                       const MachineSet& crashed, Now now) {
  readings_.push_back({detector.shared_clock(now.running), now.real});
  while (readings_.front().real + timing::kAssuredFor < now.real) readings_.pop_front();

  stamps_.clear();
  for_each_machine(electorate - crashed, [&](MachineId machine) {
    if (machine != self_) stamps_.push_back(detector.known_until(machine));
  });
  // The fewest votes that decide without this machine's: see Views::is_quorum.
  const std::size_t votes = (electorate.count() + (electorate.intersects(crashed) ? 1 : 2)) / 2;
  if (stamps_.size() < votes) return until_ = now.real + timing::kAssuredFor;

  const auto last_needed = stamps_.begin() + static_cast<std::ptrdiff_t>(votes) - 1;
  std::ranges::nth_element(stamps_, last_needed);
  const auto later = std::ranges::lower_bound(readings_, *last_needed, {}, &Reading::shared);
  if (later != readings_.begin())
    until_ = std::max(until_, std::prev(later)->real + timing::kAssuredFor);
  return until_;
}

}  // namespace tidelock::protocol::cluster
