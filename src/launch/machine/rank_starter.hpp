// Turns ranks' specifications into running processes, which die with this one.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

// One is written before a rank's program runs, and another if it cannot be run after all.
struct StartReport {
  Rank rank;
  pid_t child;  // negative if there is none
  int error;
  std::array<char, 500> text;  // why there is no child, or else the program's name
};

struct RankStart {
  Rank rank = 0;
  std::function<RankSpec()> specify;  // called on another thread; it may wait, and throw
  Strings settings;                   // to be added to those of the result
};

// A child borrows this process's memory until its exec, since copying the engine's mappings would
// take longer than all the rest. The lender waits meanwhile, for a file system that may be slow, so
// the work is done by threads of its own.
class RankStarter {
 public:
  // Every rank inherits `inherited`. This and start() throw std::system_error.
  RankStarter(const std::vector<int>& inherited, Fd reports);
  // Starts no more, and does not wait.
  ~RankStarter();
  RankStarter(const RankStarter&) = delete;
  RankStarter& operator=(const RankStarter&) = delete;

  void start(std::vector<RankStart> starts);

 private:
  class Queue;
  std::shared_ptr<Queue> queue_;
};

}  // namespace tidelock::launch
