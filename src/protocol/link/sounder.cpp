#include "protocol/link/sounder.hpp"

#include <utility>

#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

constexpr int kLateAnswersInARow = 3;

// A gap in the answers adds its length to the score, up to this. Any other answer takes this off.
// So the score rises if under 36% come at random, but falls if they come in runs between cuts.
constexpr int kStep = 4;
constexpr int kLossyScore = 6 * kStep;
constexpr int kHighestScore = 12 * kStep;

}  // namespace

std::optional<Sounding> Sounder::tick(bool is_in_trouble, Time pace, Time now) {
  if (is_in_trouble) trouble_at_ = now;
  if (now - trouble_at_ >= timing::kStallLimit || now - answered_at_ >= timing::kLongestStarving)
    loss_score_ = 0;
  if (!is_in_trouble && loss_score_ == 0) return std::nullopt;
  // A thin path has no room for many, so they are frequent only once several have been lost.
  if (loss_score_ < kStep) pace = std::max(pace, timing::kProbeEvery);
  if (now - sent_at_ < pace) return std::nullopt;
  sent_at_ = now;
  return Sounding{.sent_at = now.count(), .number = ++sent_};
}

void Sounder::answered(const Sounding& answer, Time now) {
  if (now - std::exchange(answered_at_, now) >= timing::kSilenceLimit) late_answers_ = 0;
  late_answers_ = Time(answer.sent_at) <= now - timing::kLease ? late_answers_ + 1 : 0;

  const auto gap = static_cast<int>(answer.number - newest_answer_ - 1);
  if (gap >= 0) newest_answer_ = answer.number;
  loss_score_ += gap > 0 ? std::min(gap, kStep) : -kStep;
  loss_score_ = std::clamp(loss_score_, 0, kHighestScore);
}

bool Sounder::is_late(Time now) const {
  return late_answers_ >= kLateAnswersInARow && now - answered_at_ < timing::kSilenceLimit;
}

bool Sounder::is_lossy() const { return loss_score_ >= kLossyScore; }

}  // namespace tidelock::protocol
