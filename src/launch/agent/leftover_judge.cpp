#include "launch/agent/leftover_judge.hpp"

#include <sys/wait.h>

#include <csignal>

#include "launch/system/process.hpp"

namespace tidelock::launch {

// SIGKILL is never shared, and this process's own writes can raise SIGPIPE.
void LeftoverJudge::leftover_ended(const EndedChild& leftover, bool ranks_run, Time now) {
  strays_.stray_ended(ranks_run ? kRunningRank : kAllRanks, leftover, now);
  const int signal = signal_behind(leftover.wait_status);
  if (signal != 0 && signal != SIGKILL && signal != SIGPIPE)
    died_of_.try_emplace(signal, EndedChild{leftover.pid, W_EXITCODE(0, signal), leftover.name});
}

void LeftoverJudge::take_account(bool ranks_ended_well, bool engine_had_sigterm) {
  ranks_ended_well_ = ranks_ended_well;
  engine_had_sigterm_ = engine_had_sigterm;
}

void LeftoverJudge::look() {
  if (strays_.unseen().empty()) return;
  MarkedSight sight;
  for (const pid_t child : list_children()) sight.add(child);
  strays_.seen(kAllRanks, sight);
}

// A scheduler's signal reaches this process too, and that of a script which ends its monitor does
// not. But while ranks run, SIGTERM may be sent to this process alone, and `kill 0` takes in only
// the engine.
bool LeftoverJudge::is_shared(int signal) const {
  const auto found = received_.find(signal);
  if (found == received_.end()) return is_pending(signal);
  return found->second || (signal == SIGTERM && engine_had_sigterm_ && ranks_ended_well_);
}

std::optional<EndedChild> LeftoverJudge::failure() const {
  for (const auto& [signal, leftover] : died_of_) {
    if (is_shared(signal)) return leftover;
  }
  return ranks_ended_well_ ? strays_.failure() : std::nullopt;
}

}  // namespace tidelock::launch
