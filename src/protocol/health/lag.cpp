#include "protocol/health/lag.hpp"

namespace tidelock::protocol::health {
namespace {

// Beyond what is typical, in thousandths. With less, the next slowest machine would soon set the
// pace, and the empty one may be no better.
constexpr std::int64_t kLeastExcess = 333;
constexpr std::int64_t kLingeringExcess = 200;
constexpr int kPeriodsToName = 12;
constexpr int kWeightOfCalm = 2;
// A machine may lag only under load, and no team is to go back and forth.
constexpr int kPeriodsToWithdraw = 600;
constexpr int kMostDoublings = 7;

std::int64_t excess_of(const Slowness& found) {
  return std::int64_t{found.figure} - std::int64_t{found.typical};
}

}  // namespace

// Nobody knows how long the lag will last. Moving once it has cost as much as a move loses at most
// twice what foresight would.
void Lag::end_period(Time length, std::span<const Loss> losses,
                     std::optional<std::uint64_t> bytes_to_move) {
  if (slowness_) {
    const auto lingers = [](const Loss& each) { return excess_of(each.found) >= kLingeringExcess; };
    calm_periods_ = std::ranges::any_of(losses, lingers) ? 0 : calm_periods_ + 1;
    if (calm_periods_ < kPeriodsToWithdraw << times_named_) return;
    times_named_ = std::min(times_named_ + 1, kMostDoublings);
    slowness_ = {};
    lead_ = calm_periods_ = 0;
    lost_ = {};
  }
  const auto lag = std::ranges::find_if(losses, [](const Loss& each) {
    return each.matters && excess_of(each.found) >= kLeastExcess;
  });
  if (lag == losses.end() || !bytes_to_move) {
    lead_ = std::max(lead_ - kWeightOfCalm, 0);
    if (lead_ == 0) lost_ = {};
    return;
  }
  lead_ = std::min(lead_ + 1, kPeriodsToName);
  lost_ += std::min(length, 2 * kPeriod) * excess_of(lag->found) / 1000;
  if (lead_ == kPeriodsToName && lost_ >= cost_of_move(*bytes_to_move)) slowness_ = lag->found;
}

}  // namespace tidelock::protocol::health
