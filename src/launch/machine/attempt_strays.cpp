#include "launch/machine/attempt_strays.hpp"

#include <algorithm>
#include <system_error>

namespace tidelock::launch {

void AttemptStrays::look_at(const std::vector<AttemptStrays*>& attempts) try {
  ProcessMarks marks;
  for (const AttemptStrays* attempt : attempts) {
    for (const Rank rank : attempt->unseen()) marks.insert(attempt->marks_.at(rank));
  }
  if (marks.empty()) return;
  auto sights = look_at_marked(marks);
  for (AttemptStrays* attempt : attempts) {
    for (const Rank rank : attempt->unseen()) {
      const MarkedSight& sight = sights[attempt->marks_.at(rank)];
      attempt->seen(rank, sight);
      attempt->left_.erase(rank);
      if (!sight.children.empty()) attempt->left_[rank] = sight.children.front();
    }
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): they stay unseen
}

bool AttemptStrays::child_ended(const EndedChild& child, Time now) {
  const auto own =
      std::ranges::find_if(marks_, [&](const auto& each) { return each.second == child.mark; });
  if (own != marks_.end()) stray_ended(own->first, child, now);
  return own != marks_.end();
}

std::optional<pid_t> AttemptStrays::any_left() const {
  return left_.empty() ? std::nullopt : std::optional(left_.begin()->second);
}

// A step may fail because its rank has, and the reason with the higher status is the one told.
protocol::Verdict AttemptStrays::verdict(const std::string& host) const {
  const std::optional<EndedChild> stray = failure();
  if (!stray) return {};
  const int signal = signal_behind(stray->wait_status);
  return {signal != 0 ? 128 + signal : 1, describe_failure(*stray, host)};
}

}  // namespace tidelock::launch
