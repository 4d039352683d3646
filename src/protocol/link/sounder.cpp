#include "protocol/link/sounder.hpp"

#include <utility>

#include "protocol/timing.hpp"

namespace tidelock::protocol {

constexpr int kLateAnswersInARow = 3;

std::optional<Sounding> Sounder::sound(Time now) {
  if (now - sent_at_ < timing::kProbeEvery) return std::nullopt;
  sent_at_ = now;
  return Sounding{.sent_at = now.count()};
}

void Sounder::answered(const Sounding& answer, Time now) {
  if (now - std::exchange(answered_at_, now) >= timing::kSilenceLimit) late_answers_ = 0;
  late_answers_ = Time(answer.sent_at) <= now - timing::kLease ? late_answers_ + 1 : 0;
}

bool Sounder::is_late(Time now) const {
  return late_answers_ >= kLateAnswersInARow && now - answered_at_ < timing::kSilenceLimit;
}

}  // namespace tidelock::protocol
