// Decides, from what the agents report, whether the job has ended and with what result. No I/O.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

class JobResult {
 public:
  // `machines` is how many of the job's machines this launcher started.
  explicit JobResult(std::size_t machines) : machines_(machines) {}

  // A machine has ended, with its engine's outcome or with "lost".
  void add(const Json& outcome);
  // The launcher ends the job itself. The first such verdict stands.
  void impose(int status, const std::string& reason);

  // The result can no longer change, so machines that are still there are only leftovers.
  bool settled() const { return imposed_ || best_weight_ == kMajority; }
  bool has_verdict() const { return best_weight_ >= kMinority; }
  // Of the machines that have not ended, `stopped` are stopped and `silent` cannot be heard.
  bool nothing_runs(std::size_t stopped, std::size_t silent) const;
  Json get() const;

 private:
  enum Weight : std::uint8_t { kNone, kExpelled, kMinority, kMajority };

  std::size_t machines_;
  std::size_t ended_ = 0;
  Weight best_weight_ = kNone;
  Json best_;
  std::optional<Json> imposed_;
};

}  // namespace tidelock::launch
