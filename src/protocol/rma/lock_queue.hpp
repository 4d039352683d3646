// Who holds one target's lock, who waits for it, and whose turn is next.
#pragma once

#include "protocol/rma/epoch.hpp"

namespace tidelock::protocol {

class LockQueue {
 public:
  using List = ListOf<Epoch, &Epoch::at_target>;

  void enqueue(Epoch& epoch) {
    invariant(epoch.locks() && epoch.state == Epoch::State::kWaiting, "only a new lock is queued");
    waiters_.push_back(epoch);
    ++waiting_;
  }

  void put_first(Epoch& waiter) {
    waiters_.splice(waiters_.begin(), waiters_, waiters_.iterator_to(waiter));
  }

  void grant(Epoch& epoch) {
    invariant(epoch.state == Epoch::State::kWaiting, "only a waiter is granted");
    invariant(admits(epoch.mode), "an exclusive holder is the only one");
    remove(epoch);
    holders_.push_back(epoch);
    ++holding_;
    epoch.state = Epoch::State::kHeld;
  }

  void remove(Epoch& epoch) {
    invariant(epoch.in_queue() && epoch.at_target.is_linked(), "an epoch leaves the queue once");
    epoch.at_target.unlink();
    --(epoch.state == Epoch::State::kWaiting ? waiting_ : holding_);
  }

  // The first waiter, if the holders allow it.
  Epoch* next() {
    return !waiters_.empty() && admits(waiters_.front().mode) ? &waiters_.front() : nullptr;
  }

  List& holders() { return holders_; }
  List& waiters() { return waiters_; }
  std::size_t waiting() const { return waiting_; }
  std::size_t holding() const { return holding_; }
  bool admits(wire::Mode mode) const {
    return holders_.empty() || (!holders_.front().exclusive() && mode != wire::Mode::kExclusive);
  }

 private:
  List holders_;
  List waiters_;
  std::size_t waiting_ = 0;
  std::size_t holding_ = 0;
};

}  // namespace tidelock::protocol
