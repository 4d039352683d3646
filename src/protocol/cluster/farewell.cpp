// Spreading the verdict, and choosing between rival ones.
#include "protocol/cluster/farewell.hpp"

namespace tidelock::protocol::cluster {
namespace {

constexpr Time kRepeatInterval = 40ms;
constexpr Time kLongestStay = 2500ms;  // outlasts a cut of 2 s
// An abort comes without warning. It must reach every machine before the first connection closes
// and looks like a crash, and the earliest of several must have time to prevail.
constexpr Time kStayAfterAbort = 150ms;
// The last part of that stay. A rival that arrives in it could no longer reach every machine.
constexpr Time kStayAfterSettling = 50ms;
constexpr Time kUsualStay = 250ms;  // at most, when every link answers
// A new link may have left already, and ranks here may be waiting for others that have.
constexpr Time kWaitForNewLink = 150ms;

// The lower of two rivals wins.
auto precedence(const Ending& ending) {
  return std::tuple(!ending.settled, ending.clock_ns, ending.origin);
}

}  // namespace

Farewell::Farewell(Ending ending, MachineSet audience, MachineSet awaited, Send send, Time now)
    : audience_(std::move(audience)),
      awaited_(std::move(awaited)),
      informed_(audience_.size()),
      heeded_(audience_.size()),
      send_(std::move(send)),
      began_(now),
      repeated_(now) {
  adopt(std::move(ending), now);
}

void Farewell::adopt(Ending ending, Time now) {
  if (!ending_.settled) settled_at_ = now;
  ending_ = std::move(ending);
  for_each_machine(audience_, [&](MachineId machine) { tell(machine, false); });
}

void Farewell::tell(MachineId machine, bool wants_reply) {
  audience_.set(machine);
  ending_.wants_reply = wants_reply;
  send_(machine, {.ending = ending_});
}

void Farewell::include(MachineId machine, Time now) {
  if (audience_[machine]) return;
  awaited_.set(machine);
  new_links_.emplace_back(machine, now);
  tell(machine, true);
}

void Farewell::receive(MachineId from, const Datagram& datagram, Time now) {
  if (!datagram.ending) {
    if (datagram.heartbeat) tell(from, false);
    return;
  }
  const Ending& theirs = *datagram.ending;
  informed_.set(from);
  // Another side that is first heard now may have settled earlier, but this side is about to leave.
  if (!ending_.aborted || !ending_.settled || heeded_.none()) heeded_.set(from);
  if (heeded_[from] && precedence(theirs) < precedence(ending_)) {
    audience_.set(from);
    adopt(theirs, now);
  } else if (theirs.wants_reply || !audience_[from] || precedence(theirs) > precedence(ending_)) {
    tell(from, false);
  }
  awaited_.reset(from);
}

void Farewell::tick(Time now, Time shared_clock) {
  for (const auto& [machine, since] : new_links_) {
    if (now - since >= kWaitForNewLink) gone(machine);
  }
  if (!ending_.settled && has_stayed_until(now + kStayAfterSettling)) {
    Ending settled = ending_;
    settled.settled = true;
    settled.clock_ns = shared_clock.count();
    adopt(std::move(settled), now);
  }
  if (now - repeated_ < kRepeatInterval) return;
  repeated_ = now;
  for_each_machine(awaited_, [&](MachineId machine) { tell(machine, true); });
}

// Whether it will have stayed long enough by then, if nothing changes.
bool Farewell::has_stayed_until(Time when) const {
  if (ending_.aborted && when - began_ < kStayAfterAbort) return false;
  return awaited_.none() || when - began_ >= kLongestStay;
}

bool Farewell::is_drawn_out(Time now) const {
  return ending_.aborted && now - began_ >= kUsualStay;
}

bool Farewell::may_miss_a_failure(MachineId machine) const {
  return (ending_.aborted || ending_.status != 0) && !informed_[machine];
}

bool Farewell::is_over(Time now) const {
  if (!ending_.settled || !has_stayed_until(now)) return false;
  return !ending_.aborted || now - settled_at_ >= kStayAfterSettling;
}

}  // namespace tidelock::protocol::cluster
