// Keeps the waits for silent machines from adding up.
//
// A waiter whose machine does not answer holds the queue up until that returns or is found
// unreachable. Those who have sat through one such silence do not sit through another. Each of them
// is granted only once its machine has answered since then. If the first does not, all are asked at
// once, and those that answer in time go ahead of the others. A rank that is stopped counts as
// giving no answer, unless all of them want a shared lock.
#include "protocol/rma/server.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

bool has_delayed_writer(Target& target) {
  return std::ranges::any_of(target.lock.waiters(), [&](const Epoch& each) {
    return each.exclusive() && target.hold_up.has_delayed(each);
  });
}

}  // namespace

// If not, its machine is asked.
bool Server::has_answered(const Epoch& waiter, Time since) {
  if (waiter.from->stopped && has_delayed_writer(*waiter.target)) return false;
  return !waiter.remote || host_.wanted_at(waiter.origin, since) >= since;
}

bool Server::may_be_silent(const Epoch& waiter) {
  const HoldUp& hold_up = waiter.target->hold_up;
  return hold_up.has_delayed(waiter) && !has_answered(waiter, hold_up.moved_at);
}

void Server::pass_silent_waiters(Target& target) {
  LockQueue::List& waiters = target.lock.waiters();
  HoldUp& hold_up = target.hold_up;
  const auto is_later = [&](const Epoch& waiter) { return !hold_up.has_delayed(waiter); };
  if (!hold_up.inquiry && may_be_silent(waiters.front())) {
    const Time asked_at = host_.lease_time();
    hold_up.inquiry = {asked_at, now_ + timing::kAnswerWait};
    std::for_each(waiters.begin(), std::find_if(waiters.begin(), waiters.end(), is_later),
                  [&](const Epoch& waiter) { has_answered(waiter, asked_at); });
  }
  if (!hold_up.inquiry || now_ < hold_up.inquiry->until) return;
  const Time asked_at = hold_up.inquiry->asked_at;
  hold_up.inquiry.reset();
  LockQueue::List silent;
  auto next = waiters.begin();
  while (next != waiters.end() && !is_later(*next)) {
    if (const auto waiter = next++; !has_answered(*waiter, asked_at)) {
      silent.splice(silent.end(), waiters, waiter);
    } else if (!silent.empty()) {
      hold_up.moved_at = host_.lease_time();
    }
  }
  waiters.splice(next, silent);
}

// A lock or a place in the queue has been taken from an origin that stopped or fell silent.
void Server::note_hold_up(Target& target, Cause cause) {
  if (cause != Cause::kUnreachable && cause != Cause::kPaused) return;
  HoldUp& hold_up = target.hold_up;
  hold_up.ended_at = hold_up.moved_at = host_.lease_time();
  if (hold_up.inquiry && now_ >= hold_up.inquiry->until) hold_up.inquiry.reset();
}

}  // namespace tidelock::protocol
