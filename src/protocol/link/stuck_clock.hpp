// For how long a link has been unable to carry epochs. A complaint follows from this.
//
// Only an answer that comes within the lease lets records be acted on. So a link is stuck while its
// answers are missing or late, unless work explains that. Nor does one lucky answer end a long
// wait, or a path that loses most packets would keep the whole job crawling.
//
// Every `now` is running time.
#pragma once

#include <optional>

#include "protocol/now.hpp"

namespace tidelock::protocol {

class StuckClock {
 public:
  std::optional<Time> since() const { return wait_ ? std::optional(wait_->since) : std::nullopt; }

  void probed(Time now);
  // `crowded` says whether either end is.
  void answered_in_time(Time now, bool crowded);
  void answered_late(Time now, bool crowded);
  // A path that is known to lose most packets needs many more answers to end a long wait.
  void set_lossy(bool is_lossy) { is_lossy_ = is_lossy; }
  // The link has carried something.
  void stirred(Time now) {
    if (wait_) wait_->stirred_at = now;
  }
  // A full path explains the wait so far, unless the link has long carried nothing at all.
  void excuse_by_work(Time now);
  // Whether the wait has outlasted a lease, explained or not.
  bool is_late(Time now) const;
  // The same, while answers still come.
  bool is_limping(Time now) const;
  // Nothing could leave until now.
  void connected_at_last(Time now);

 private:
  struct Wait {
    Time began;
    Time since;  // the same, moved on by the time that work explains
    Time unanswered_since;
    Time stirred_at;
    Time answered_at = kLongAgo;  // once it was late
    int answers_wanted = 0;
  };

  std::optional<Wait> wait_;
  bool is_lossy_ = false;
};

}  // namespace tidelock::protocol
