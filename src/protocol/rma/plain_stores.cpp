// How the server finds out that a plain store has made a report untrue. It takes a digest when it
// files the report, before it grants a lock to anybody who could store there, and compares whenever
// the report is asked for.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {

// Returns whether the job is done. Otherwise the target will be attended to again.
bool Server::is_done(Target& target, Progress progress) {
  if (progress == Progress::kNeedsTime) schedule(target);
  if (progress == Progress::kNeedsDisk) defer(target);
  return progress == Progress::kDone;
}

bool Server::take_digests(Target& target) {
  if (target.digests.are_taken()) return true;
  if (!is_done(target, target.digests.take(*target.memory, allowance_))) return false;
  end_wait_for_digests(target);
  return true;
}

void Server::drop_digests(Target& target, wire::ReportId through) {
  if (!target.digests.are_taken()) end_wait_for_digests(target);
  target.digests.retire(through);
}

void Server::end_wait_for_digests(Target& target) {
  schedule(target);
  for_each_overlapping(target, [&](Target& other) { schedule(other); });
}

bool Server::awaits_digests(Target& target) {
  bool awaits = !target.digests.are_taken();
  for_each_overlapping(target, [&](Target& other) { awaits |= !other.digests.are_taken(); });
  return awaits;
}

// Ranks that queue for the lock and count would otherwise wait for a comparison each, in a row.
// An owner that has counted under its exclusive lock may be repairing by stores, and until it
// unlocks nobody else can roll anything back.
std::uint64_t Server::comparison_for(Target& target, Epoch* asker) {
  if (target.lock.holding() == 1) {
    const Epoch& holder = target.lock.holders().front();
    const bool is_repairing = holder.direct && holder.exclusive() && holder.comparison != 0;
    if (is_repairing && &holder != asker) return holder.comparison;
  }
  if (asker == nullptr) return target.digests.next_comparison();
  const std::uint64_t queued = std::exchange(asker->queued_comparison, 0);
  return asker->comparison = queued == 0 ? target.digests.next_comparison()
                                         : std::max(queued, target.comparison_after_stores);
}

bool Server::has_compared(Target& target, Answer& answer) {
  Digests& digests = target.digests;
  if (digests.empty()) return true;
  Memory& memory = *target.memory;
  if (memory.is_exposed_elsewhere())
    drop_digests(target, target.ledger.newest());  // none has flags 0
  if (!take_digests(target)) return false;
  if (answer.query.topic == wire::Topic::kDetach) {
    if (!answer.region) answer.region = {memory.region_from(answer.query.address)};
    return is_done(target, digests.compare(memory, *answer.region, allowance_));
  }
  return is_done(target, digests.compare_through(answer.comparison, memory, allowance_));
}

// A restore is recorded only when the bytes that it replaced are gone. The pieces at its two ends
// then get new digests, which must not cover up a store.
void Server::compare_around(Target& target) {
  for_each_overlapping(target, [&](Target& other) {
    const std::int64_t begin = target.address - other.address;
    for (const std::int64_t end : {begin, begin + target.bounds.size() - 1}) {
      Digests::Comparison comparison{{end, end + 1}};
      Effort allowance = kSlice;
      if (other.digests.are_taken()) other.digests.compare(*other.memory, comparison, allowance);
    }
  });
}

}  // namespace tidelock::protocol
