// The survivors of crashes go on without a majority, and a view that only the dead knew of is then
// lost. If this machine was out of touch before those crashes, such a view may have dropped its
// copies, and writes may have been saved without them. It must not serve them as the latest.
#pragma once

#include "protocol/mirror/choice.hpp"
#include "protocol/now.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::mirror {

class Absence {
 public:
  Absence(const Directory& directory, const Choice& machines)
      : directory_(directory), machines_(machines) {}

  // From a pause, or from being out of touch with a holder.
  void woke(Time now) { woke_at_ = now; }
  // A lifeline has told of a view that does without this machine. If the sender had crashed by
  // then, the proof comes right behind, and those of others may have come ahead. A pause in which
  // the clock stood still shows in no other way.
  void warned(Time now) { warned_at_ = now; }

  // Comes before `machines` has the crash. Says whether those that have crashed unheard could have
  // decided a view by themselves.
  bool may_have_missed_views(MachineId crashed, Time now) {
    if (now - last_at_ > directory_.start().expel_after) unheard_ = 0;
    if (now - heard_at_ > timing::kSilenceLimit) heard_ = 0;
    if (now - warned_at_ <= kProofFollowsIn) {
      woke_at_ = now;
      unheard_ += std::exchange(heard_, 0);
    }
    if (machines_.is_live(crashed) && now - woke_at_ > timing::kSilenceLimit) {
      ++heard_;
      heard_at_ = now;
      return false;
    }
    std::size_t left = 0;
    for (MachineId id = 0; id < directory_.machines(); ++id) {
      if (id != crashed && directory_.has_joined(id) && !is_final(machines_.state(id))) ++left;
    }
    last_at_ = now;
    return ++unheard_ > left;
  }

 private:
  static constexpr Time kProofFollowsIn = 500ms;

  const Directory& directory_;
  const Choice& machines_;
  Time woke_at_ = kLongAgo;
  std::size_t unheard_ = 0;  // crashes, each within --expel-after of the last
  Time last_at_ = kLongAgo;
  Time warned_at_ = kLongAgo;
  std::size_t heard_ = 0;  // other crashes, each soon after the last
  Time heard_at_ = kLongAgo;
};

}  // namespace tidelock::protocol::mirror
