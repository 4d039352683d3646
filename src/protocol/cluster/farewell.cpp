// Spreading the verdict, and choosing between rival ones.
#include "protocol/cluster/farewell.hpp"

namespace tidelock::protocol::cluster {
namespace {

// The lower of two rivals wins.
auto precedence(const VerdictNotice& notice) {
  return std::tuple(!notice.settled, notice.clock_ns, notice.origin);
}

}  // namespace

Farewell::Farewell(VerdictNotice notice, MachineSet audience, const MachineSet& awaited, Send send,
                   Time now)
    : audience_(std::move(audience)),
      informed_(audience_.size()),
      heeded_(audience_.size()),
      send_(std::move(send)),
      began_(now) {
  for_each_machine(awaited, [&](MachineId each) { awaited_[each] = now + timing::kFarewellLimit; });
  adopt(std::move(notice), now);
}

void Farewell::adopt(VerdictNotice notice, Time now) {
  if (!notice_.settled) settled_at_ = now;
  notice_ = std::move(notice);
  for_each_machine(audience_, [&](MachineId machine) { tell(machine, false); });
}

void Farewell::tell(MachineId machine, bool wants_reply) {
  audience_.set(machine);
  notice_.wants_reply = wants_reply;
  send_(machine, {.notice = notice_});
}

void Farewell::include(MachineId machine, Time now) {
  if (audience_[machine]) return;
  awaited_[machine] = now + timing::kVerdictSpread;  // it may have left already
  tell(machine, true);
}

MachineId Farewell::remind(const MachineSet& machines, MachineId next) {
  constexpr int kMostAtOnce = 64;
  int told = 0;
  for (std::size_t left = machines.size(); left > 0 && told < kMostAtOnce; --left) {
    if (machines[next]) {
      tell(next, true);
      ++told;
    }
    next = static_cast<MachineId>((next + 1) % machines.size());
  }
  return next;
}

void Farewell::receive(MachineId from, const Datagram& datagram, Time now) {
  if (!datagram.notice) {
    if (datagram.heartbeat) tell(from, false);
    return;
  }
  const VerdictNotice& theirs = *datagram.notice;
  // One that comes late has missed what it was told, and would stay for this machine's sake.
  const bool is_late = !informed_.test_set(from) && !awaited_.contains(from);
  // Another side that is first heard now may have settled earlier, but this side is about to leave.
  if (!notice_.aborted || !notice_.settled || heeded_.none()) heeded_.set(from);
  if (heeded_[from] && precedence(theirs) < precedence(notice_)) {
    audience_.set(from);
    adopt(theirs, now);
  } else if (theirs.wants_reply || is_late || precedence(theirs) > precedence(notice_)) {
    tell(from, false);
  }
  awaited_.erase(from);
}

void Farewell::tick(Time now, Time shared_clock) {
  std::erase_if(awaited_, [&](const auto& each) { return now >= each.second; });
  for (const auto& [machine, until] : awaited_) tell(machine, true);
  if (notice_.settled || !awaited_.empty()) return;
  VerdictNotice settled = notice_;
  settled.settled = true;
  settled.clock_ns = shared_clock.count();
  adopt(std::move(settled), now);
}

bool Farewell::is_drawn_out(Time now) const {
  return notice_.aborted && now - began_ >= 2 * timing::kVerdictSpread;
}

bool Farewell::may_miss_a_failure(MachineId machine) const {
  return (notice_.aborted || notice_.status != 0) && !informed_[machine];
}

bool Farewell::is_over(Time now) const {
  if (!notice_.settled || !awaited_.empty()) return false;
  return !notice_.aborted || now - settled_at_ >= timing::kVerdictSpread;
}

}  // namespace tidelock::protocol::cluster
