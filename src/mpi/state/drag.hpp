// How much a save holds a group's steps back, apart from its pause. Much of that work is in the
// kernel, where no engine sees it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/clock.hpp"

namespace tidelock::mpi::state {

class Drag {
 public:
  // At each meeting, about the offers since the last. `is_busy` says that a save is under way, or
  // that room is being made for one. Returns the drag of a save that has just ended.
  std::optional<Time> note(Time spent, std::int64_t offers, bool is_busy) {
    Steps& steps = is_busy || beside_.offers > 0 ? beside_ : calm_;
    steps = {steps.spent + spent, steps.offers + offers};
    if (is_busy || beside_.offers == 0) return std::nullopt;
    const Steps beside = std::exchange(beside_, {});
    const Steps calm = std::exchange(calm_, {});
    if (calm.offers == 0) return std::nullopt;
    return std::max(beside.spent - calm.spent / calm.offers * beside.offers, Time{});
  }

 private:
  struct Steps {
    Time spent{};
    std::int64_t offers = 0;
  };

  Steps calm_;
  Steps beside_;
};

}  // namespace tidelock::mpi::state
