// Who holds one target's lock, who waits for it, and whose turn is next.
#pragma once

#include <bit>

#include "protocol/rma/epoch.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

class LockQueue {
 public:
  using List = ListOf<Epoch, &Epoch::at_target>;

  void enqueue(Epoch& epoch) {
    invariant(epoch.locks() && epoch.state == Epoch::State::kWaiting, "only a new lock is queued");
    waiters_.push_back(epoch);
    ++waiting_;
    if (epoch.mode == wire::Mode::kSharedAll) joiners_.push_back(epoch);
  }

  void grant(Epoch& epoch, Time now) {
    invariant(epoch.state == Epoch::State::kWaiting, "only a waiter is granted");
    invariant(admits(epoch.mode), "an exclusive holder is the only one");
    remove(epoch);
    if (holders_.empty()) taken_at_ = now;
    holders_.push_back(epoch);
    ++holding_;
    epoch.state = Epoch::State::kHeld;
  }

  void remove(Epoch& epoch) {
    invariant(epoch.in_queue() && epoch.at_target.is_linked(), "an epoch leaves the queue once");
    epoch.at_target.unlink();
    epoch.as_joiner.unlink();
    --(epoch.state == Epoch::State::kWaiting ? waiting_ : holding_);
  }

  // The first waiter, if the holders allow it; or else one from lock_all that may join them.
  template <class Ready>
  Epoch* next(Time now, Time hold_limit, Ready ready) {
    if (waiters_.empty()) return nullptr;
    Epoch& first = waiters_.front();
    if (admits(first.mode)) return ready(first) ? &first : nullptr;
    if (holders_.front().exclusive() || !may_join(now, hold_limit)) return nullptr;
    const auto joiner = std::ranges::find_if(joiners_, ready);
    return joiner == joiners_.end() ? nullptr : &*joiner;
  }

  List& holders() { return holders_; }
  List& waiters() { return waiters_; }
  std::size_t waiting() const { return waiting_; }
  std::size_t holding() const { return holding_; }
  bool admits(wire::Mode mode) const {
    return holders_.empty() || (!holders_.front().exclusive() && mode != wire::Mode::kExclusive);
  }

 private:
  // A holder may be waiting for one that would join it, but those that keep joining would starve
  // the first waiter. So nobody joins in the first half of each doubling of that one's wait, which
  // in the end outlasts any epoch. It would be in vain while a holder has stayed as long as that.
  // Nor may it bring a holder near the hold limit, unless that is 0.
  bool may_join(Time now, Time hold_limit) const {
    const Time held = now - holders_.front().since;
    if (hold_limit != 0s && held >= hold_limit / 4) return true;
    const Time waited = now - std::max(waiters_.front().since, taken_at_);
    if (waited < timing::kJoinFreely || held >= waited / 2) return true;
    const auto halves = static_cast<std::uint64_t>(2 * waited / timing::kJoinFreely);
    return (halves & std::bit_floor(halves) / 2) != 0;
  }

  List holders_;
  List waiters_;
  ListOf<Epoch, &Epoch::as_joiner> joiners_;  // the waiters from lock_all
  std::size_t waiting_ = 0;
  std::size_t holding_ = 0;
  Time taken_at_{};  // when it was last free
};

}  // namespace tidelock::protocol
