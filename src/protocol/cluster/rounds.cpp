#include "protocol/cluster/rounds.hpp"

namespace tidelock::protocol::cluster {

bool Rounds::take_turn(std::uint32_t news, Time now, bool wants_one) {
  if (news - news_counted_ >= kNewsWorthRounds) {
    news_counted_ = news;
    wanted_ = kRoundsToForget;
  }
  const bool is_needed = joined_.any() ? !joined_[self_] : wanted_ > 0 || wants_one;
  if (!is_needed || turn_ || now < next_turn_at_) return false;
  turn_ = number_;
  next_turn_at_ = now + timing::kShortestRound;
  return true;
}

void Rounds::join(const MachineSet& failed) {
  joined_.resize(failed.size());
  if (std::exchange(turn_, std::nullopt) == number_) joined_.set(self_);
  wanted_ = std::max(wanted_ - 1, 0);
  end_if_all_joined(failed);
}

void Rounds::receive(const Round& theirs, const MachineSet& failed) {
  // Between rounds the set is empty, and then it travels without its size.
  if (theirs.number < number_ || (theirs.joined.any() && theirs.joined.size() != failed.size()))
    return;
  if (std::exchange(number_, theirs.number) != theirs.number) joined_.clear();
  joined_.resize(failed.size());
  if (theirs.joined.any()) joined_ |= theirs.joined;
  end_if_all_joined(failed);
}

void Rounds::end_if_all_joined(const MachineSet& failed) {
  joined_.resize(failed.size());
  if (joined_.none() || !(joined_ | failed).all()) return;
  ++number_;
  joined_.reset();
}

}  // namespace tidelock::protocol::cluster
