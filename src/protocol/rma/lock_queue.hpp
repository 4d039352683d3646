// Who holds one target's lock, who waits for it, and whose turn is next.
#pragma once

#include "protocol/rma/epoch.hpp"

namespace tidelock::protocol {

class LockQueue {
 public:
  using List = boost::intrusive::list<Epoch>;

  void enqueue(Epoch& epoch) {
    waiters_.push_back(epoch);
    joiners_ += epoch.mode == wire::Mode::kSharedAll ? 1 : 0;
  }

  void grant(Epoch& epoch) {
    remove(epoch);
    holders_.push_back(epoch);
    epoch.state = Epoch::State::kHeld;
  }

  void remove(Epoch& epoch) {
    if (epoch.state != Epoch::State::kWaiting) {
      holders_.erase(holders_.iterator_to(epoch));
      return;
    }
    waiters_.erase(waiters_.iterator_to(epoch));
    joiners_ -= epoch.mode == wire::Mode::kSharedAll ? 1 : 0;
  }

  // The first waiter, if the holders allow it; or else one from lock_all that may join them.
  template <class Ready>
  Epoch* next(Ready ready) {
    if (waiters_.empty()) return nullptr;
    Epoch& first = waiters_.front();
    if (holders_.empty() || (shared() && !first.exclusive())) {
      return ready(first) ? &first : nullptr;
    }
    if (joiners_ == 0 || !shared()) return nullptr;
    const auto joiner = std::ranges::find_if(
        waiters_, [&](Epoch& each) { return each.mode == wire::Mode::kSharedAll && ready(each); });
    return joiner == waiters_.end() ? nullptr : &*joiner;
  }

  List& holders() { return holders_; }
  List& waiters() { return waiters_; }

 private:
  bool shared() const { return !holders_.front().exclusive(); }

  List holders_;
  List waiters_;
  std::size_t joiners_ = 0;  // waiters from lock_all
};

}  // namespace tidelock::protocol
