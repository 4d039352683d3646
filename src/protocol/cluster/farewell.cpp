// Spreading the verdict, and choosing between rival ones.
#include "protocol/cluster/farewell.hpp"

namespace tidelock::protocol::cluster {
namespace {

constexpr Time kRepeatInterval = 40ms;
constexpr Time kLongestStay = 2500ms;  // outlasts a cut of 2 s
// An abort comes without warning. It must reach every machine before the first connection closes
// and looks like a crash, and the earliest of several must have time to prevail.
constexpr Time kStayAfterAbort = 150ms;
// A new link may have left already, and ranks here may be waiting for others that have.
constexpr Time kWaitForNewLink = 150ms;

}  // namespace

Farewell::Farewell(Ending ending, MachineSet audience, MachineSet awaited, Send send, Time now)
    : ending_(std::move(ending)),
      audience_(std::move(audience)),
      awaited_(std::move(awaited)),
      send_(std::move(send)),
      began_(now),
      repeated_(now) {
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

void Farewell::receive(MachineId from, const Datagram& datagram) {
  if (!datagram.ending) {
    if (datagram.heartbeat) tell(from, false);
    return;
  }
  const Ending& theirs = *datagram.ending;
  const auto order = [](const Ending& e) { return std::pair(e.clock_ns, e.origin); };
  if (order(theirs) < order(ending_)) {
    ending_ = theirs;
    for_each_machine(audience_.set(from), [&](MachineId machine) { tell(machine, false); });
  } else if (theirs.wants_reply || !audience_[from] || order(theirs) > order(ending_)) {
    tell(from, false);
  }
  awaited_.reset(from);
}

void Farewell::tick(Time now) {
  for (const auto& [machine, since] : new_links_) {
    if (now - since >= kWaitForNewLink) gone(machine);
  }
  if (now - repeated_ < kRepeatInterval) return;
  repeated_ = now;
  for_each_machine(awaited_, [&](MachineId machine) { tell(machine, true); });
}

bool Farewell::is_over(Time now) const {
  if (ending_.aborted && now - began_ < kStayAfterAbort) return false;
  return awaited_.none() || now - began_ >= kLongestStay;
}

}  // namespace tidelock::protocol::cluster
