// Finds that a machine which is not sick still sets the pace of its teams, and has done so for
// longer than moving them would take. See journal/moving-teams.md.
#pragma once

#include <optional>
#include <span>

#include "protocol/health/machine_health.hpp"
#include "protocol/health/vitals.hpp"

namespace tidelock::protocol::health {

// What a move of that much state from one machine is taken to cost: a save, a start and a restore.
// The steps that are made until the save is safe are lost too, and a large save is held back.
inline Time cost_of_move(std::uint64_t bytes) {
  const auto all = static_cast<std::int64_t>(std::min(bytes, std::uint64_t{1} << 50));
  return 4s + 10ns * all + 20ns * std::max<std::int64_t>(all - 1'000'000'000, 0);
}

class Lag {
 public:
  // Time that the machine lost in one period.
  struct Loss {
    Slowness found;
    bool matters = false;  // the job would have used it
  };

  // `bytes_to_move` is the state of the teams here, and none if no team could move.
  void end_period(Time length, std::span<const Loss> losses,
                  std::optional<std::uint64_t> bytes_to_move);

  const Slowness& slowness() const { return slowness_; }

 private:
  Slowness slowness_;
  int lead_ = 0;  // of the periods in which it lagged, over the others
  Time lost_{};   // since it had none
  int calm_periods_ = 0;
  int times_named_ = 0;
};

}  // namespace tidelock::protocol::health
