// Checks that nobody sees half an update: of two ranks that each held several locks and succeeded,
// one came first on every target where they conflicted.
#pragma once

#include "simulator/lock_checker.hpp"

namespace tidelock::simulator {

class UpdateChecker {
 public:
  using Nest = std::vector<const EpochRecord*>;

  explicit UpdateChecker(Simulation& simulation) : simulation_(simulation) {}

  // Once the last of them is closed.
  void ended(const Nest& epochs);

 private:
  static void compare(const Nest& one, const Nest& other);

  Simulation& simulation_;
  std::vector<Nest> finished_;
};

}  // namespace tidelock::simulator
