// Decides whether a process that a machine's ranks left running has failed, or was cut short.
#pragma once

#include "launch/machine/strays.hpp"

namespace tidelock::launch {

class LeftoverJudge {
 public:
  void leftover_ended(const EndedChild& leftover, bool ranks_run, Time now);
  void note_end_of_ranks(Time now) { strays_.rank_ended(kAllRanks, now); }
  // The engine's last word. A rank that fails may take others along, and the job may survive that.
  void take_account(bool ranks_ended_well, bool engine_had_sigterm);
  // For one that this process has taken. It blocks the others, so they stay pending.
  void received(int signal, bool ranks_run) { received_[signal] |= !ranks_run; }
  // To be called after each end, once the leftovers are this process's children.
  void look();

  std::optional<EndedChild> failure() const;
  // A signal of which one has died may still reach this process.
  bool may_yet_find() const { return !died_of_.empty() && !failure(); }

 private:
  // Nothing tells whose a leftover is. So any rank that still runs may have sent it a signal.
  static constexpr Rank kAllRanks = 0;
  static constexpr Rank kRunningRank = 1;

  bool is_shared(int signal) const;

  Strays strays_;
  std::map<int, EndedChild> died_of_;  // by signal
  std::map<int, bool> received_;       // and whether it came after the ranks' end
  bool ranks_ended_well_ = false;
  bool engine_had_sigterm_ = false;
};

}  // namespace tidelock::launch
