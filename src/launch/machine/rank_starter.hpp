// Turns ranks' specifications into running processes, which die with this one.
#pragma once

#include <memory>

#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

// One is written before a rank's program runs, and another if it cannot be run after all.
struct StartReport {
  Rank rank;
  pid_t child;  // negative if there is none
  int error;
};

// A child borrows this process's memory until its exec, since copying the engine's mappings would
// take longer than all the rest. The lender waits meanwhile, for a file system that may be slow, so
// the work is done by threads of its own.
class RankStarter {
 public:
  // Every rank inherits `inherited`. Throws std::system_error.
  RankStarter(std::vector<RankSpec> specs, const std::vector<int>& inherited, Fd reports);
  // Starts no more, and does not wait.
  ~RankStarter();
  RankStarter(const RankStarter&) = delete;
  RankStarter& operator=(const RankStarter&) = delete;

 private:
  class Batch;
  std::shared_ptr<Batch> batch_;
};

}  // namespace tidelock::launch
