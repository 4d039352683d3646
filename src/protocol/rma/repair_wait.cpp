// Keeps the cost of a report from growing with the queue.
//
// A waiter that is refused for a report comes back to repair it, which holds the lock for round
// trips. If the whole queue were refused at once, each would do that, and all but one in vain. So
// the others wait for the first that is told, and its next lock goes ahead of them. If the report
// is still there afterwards, twice as many are told before the next wait. A program that never
// repairs thus waits only a few times.
#include <bit>

#include "protocol/rma/server.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

void Server::await_repair_by(const Epoch& refused) {
  Target& target = *refused.target;
  if (target.lock.waiting() == 0) return;
  RepairWait& wait = target.repair_wait;
  wait.told.insert(refused.origin);
  if (std::has_single_bit(++wait.refusals + 1)) wait.until = now_ + timing::kRepairWait;
}

void Server::put_first_if_told(Epoch& waiter) {
  Target& target = *waiter.target;
  RepairWait& wait = target.repair_wait;
  if (wait.told.erase(waiter.origin) == 0) return;
  target.lock.put_first(waiter);
  wait.overtaken_at = waiter.arrived_by;
  if (wait.told.empty()) wait.until = now_;
}

bool Server::awaits_repair(const Epoch& next) const {
  const RepairWait& wait = next.target->repair_wait;
  return !wait.told.empty() && now_ < wait.until && next.seen < next.target->ledger.newest();
}

// Their writes now follow a later epoch, so each machine must answer again (see holding.cpp). They
// are asked together, or the queue would wait a round trip for each.
void Server::ask_overtaken(Target& target) {
  target.repair_wait.overtaken_at = kLongAgo;
  const Time now = host_.lease_time();
  for (Epoch& waiter : target.lock.waiters()) {
    if (waiter.remote) was_wanted_at(waiter, now);
  }
}

}  // namespace tidelock::protocol
