// Judges the ends of an attempt's strays, which are the processes that its ranks left running.
#pragma once

#include <map>
#include <set>

#include "base/clock.hpp"
#include "base/ids.hpp"
#include "launch/machine/attempt_processes.hpp"

namespace tidelock::launch {

// The longest that a signal takes to show, after another effect of the same act.
inline constexpr Time kSignalLag = 250ms;

class AttemptStrays {
 public:
  void rank_ended(Rank rank, Time now) { families_[rank].last_end = now; }
  void stray_ended(Rank rank, pid_t pid, int wait_status, Time now);
  // The engine has had a scheduler's warning, which no script that has ended can have sent.
  void warned(int signal);
  // After each end, that rank's other strays must soon be looked at.
  std::vector<Rank> unseen() const;
  void seen(Rank rank, const MarkedSight& sight);

  bool any_has_ended() const { return any_has_ended_; }
  // The signal that cut one short, or 0.
  int fatal_signal() const;

 private:
  struct Family {
    Time last_end{};  // of the rank, or of a stray of its since
    bool is_seen = false;
    SignalSet held_off;
    std::set<int> warnings;  // since the rank's end
    std::set<int> died_of;
    std::map<pid_t, Time> orphaned_at;

    bool may_have_sent(pid_t pid, int signal, bool has_exited, Time now) const;
  };

  std::map<Rank, Family> families_;  // of the ranks that have ended
  bool any_has_ended_ = false;
  int fatal_signal_ = 0;
};

}  // namespace tidelock::launch
