// How long a team still needs for its task, by the steps that it has lately made.
#pragma once

#include <optional>
#include <utility>

#include "base/ids.hpp"

namespace tidelock::protocol::ensemble {

class StepRate {
 public:
  // About once a second.
  void note(std::int64_t step, Time now) {
    if (latest_.at == Time{} || step < latest_.step) older_ = newer_ = {step, now};
    latest_ = {step, now};
    if (now - newer_.at >= kWindow) older_ = std::exchange(newer_, latest_);
  }

  // If a task ends at `last_step`. None for one that stands still, or has gone beyond that.
  std::optional<double> seconds_left(std::int64_t last_step) const {
    if (latest_.step <= older_.step || latest_.step > last_step) return std::nullopt;
    return std::chrono::duration<double>(latest_.at - older_.at).count() *
           static_cast<double>(last_step - latest_.step) /
           static_cast<double>(latest_.step - older_.step);
  }

 private:
  static constexpr Time kWindow = 5s;

  struct Mark {
    std::int64_t step = 0;
    Time at{};
  };

  Mark older_;
  Mark newer_;
  Mark latest_;
};

// Whether a move that saves this share of the time that is left is clearly worth its cost.
inline bool move_pays(double seconds_left, double share, Time cost) {
  return seconds_left * share >= 1.5 * std::chrono::duration<double>(cost).count();
}

}  // namespace tidelock::protocol::ensemble
