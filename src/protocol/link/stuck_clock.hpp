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

// Whether a machine's own transfers fill its path, so that answers on all its links queue behind
// them. Only late links' bytes count, or a busy machine would excuse a sick peer.
class PathLoad {
 public:
  void carried(std::uint64_t bytes, Time now);
  bool is_full(Time now) const;

 private:
  Time explained_until_ = kLongAgo;
};

class StuckClock {
 public:
  std::optional<Time> since() const { return wait_ ? std::optional(wait_->since) : std::nullopt; }

  void probed(Time now);
  // `crowded` says whether either end is.
  void answered_in_time(Time now, bool crowded);
  void answered_late(Time now, bool crowded);
  // Other links' work explains the wait so far.
  void excuse(Time now) {
    if (wait_) wait_->since = now;
  }
  // Whether the wait has outlasted a lease, and bytes that move may be the reason.
  bool is_behind_work(Time now) const;
  // The link's connection has carried this much more.
  void moved(std::uint64_t bytes, Time now);
  void connected(Time now, bool for_the_first_time);

 private:
  struct Wait {
    Time began;
    Time since;  // the same, moved on by the time that work explains
    Time unanswered_since;
    Time late_answer_at = kLongAgo;
    int answers_wanted = 0;
    int new_connections = 0;
  };

  std::optional<Wait> wait_;
};

}  // namespace tidelock::protocol
