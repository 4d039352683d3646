// Judges the ends of strays, which are the processes that ranks left running.
#pragma once

#include <map>
#include <set>

#include "base/clock.hpp"
#include "base/ids.hpp"
#include "launch/machine/attempt_processes.hpp"

namespace tidelock::launch {

// The longest that a signal takes to show, after another effect of the same act.
inline constexpr Time kSignalLag = 250ms;
// To finish, once nothing more will be written to them.
inline constexpr Time kTimeForFilters = 2s;

class Strays {
 public:
  void rank_ended(Rank rank, Time now) { families_[rank].last_end = now; }
  void stray_ended(Rank rank, const EndedChild& stray, Time now);
  // The engine has had a scheduler's warning, which no script that has ended can have sent.
  void warned(int signal);
  // After each end, that rank's other strays must soon be looked at.
  std::vector<Rank> unseen() const;
  void seen(Rank rank, const MarkedSight& sight);

  bool any_has_ended() const { return any_has_ended_; }
  // One that a signal cut short, with that as its status, or else one that exited with a failure.
  std::optional<EndedChild> failure() const;

 private:
  struct Family {
    Time last_end{};  // of the rank, or of a stray of its since
    bool is_seen = false;
    SignalSet held_off;
    std::set<int> warnings;             // since the rank's end
    std::map<int, EndedChild> died_of;  // by signal
    std::map<pid_t, Time> orphaned_at;

    bool may_have_sent(pid_t pid, int signal, bool has_exited, Time now) const;
  };

  std::map<Rank, Family> families_;  // of the ranks that have ended
  bool any_has_ended_ = false;
  std::optional<EndedChild> cut_short_;
  std::optional<EndedChild> failed_;
};

// The signal of which one died, or 0. A shell passes that on as 128 plus the signal.
int signal_behind(int wait_status);
std::string describe_failure(const EndedChild& stray, const std::string& host);

}  // namespace tidelock::launch
