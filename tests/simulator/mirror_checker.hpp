// The history of the mirrored windows, as their users have seen it. It must be one that a single
// machine could have given: nothing saved is lost, nothing is applied twice, no value is taken
// back, and no two ranks act under one exclusive lock.
#pragma once

#include <map>
#include <set>

#include "protocol/observation.hpp"

namespace tidelock::simulator {

class Simulation;

class MirrorChecker {
 public:
  static constexpr std::size_t kNames = 2;

  // A cell that only rises by one, whether by an atomic or under an exclusive lock.
  struct Counter {
    std::int64_t issued = 0;  // increments
    std::int64_t least = 0;   // that it can be, by the increments that have succeeded
    std::set<std::int64_t> drawn;
  };

  struct History {
    Counter atomic;
    Counter locked;
    std::int64_t version = 0;  // of the last placement
    std::vector<MachineId> holders;
  };

  explicit MirrorChecker(Simulation& simulation) : simulation_(simulation) {}

  History& of(std::size_t name) { return histories_.at(name); }
  // An increment has succeeded. `least` is the counter's from before it was issued.
  void drew(Rank rank, Counter& counter, std::int64_t value, std::int64_t least);
  void event(const protocol::CheckpointEvent& event);
  void found_lost(Rank rank, std::size_t name);

  Time paused_until = -1h;  // any user
  Time in_doubt_at = -1h;   // a machine was gone, and a user that waited did not know

 private:
  Simulation& simulation_;
  std::array<History, kNames> histories_;
};

}  // namespace tidelock::simulator
