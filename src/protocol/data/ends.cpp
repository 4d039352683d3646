// Keeps news from overtaking the writes that it ends. Before any rank here is told of a failure or
// of a window's revocation, the servers here are fenced and the End is logged. Every link then
// carries it ahead of its next record, so whatever follows from the news finds fencing in place.
// A report is news too, so none is filed before that. The same log carries new worlds ahead of the
// records that name their ranks.
#include "protocol/data/local_rank.hpp"
#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol {

using wire::End;

bool DataPath::knows(const End& end) {
  const std::lock_guard lock(ends_mutex_);
  return known_ends_.contains(end) || directory_.is_forgotten(family_of(end));
}

// Only once its fence is complete, because another thread that finds it here goes straight on.
void DataPath::log(const End& end) {
  const std::lock_guard lock(ends_mutex_);
  if (directory_.is_forgotten(family_of(end)) || !known_ends_.insert(end).second) return;
  log_[logged_].end = end;
  ++logged_;
}

void DataPath::fence_off_rank(Turn& turn, Rank rank) {
  const End end{End::Of::kRank, rank};
  if (knows(end)) return;
  fenced_[rank] = true;
  each_server(turn, [&](Server& server) { server.fence_off_origin(rank); });
  log(end);
}

void DataPath::fence_off_machine(Turn& turn, MachineId machine) {
  const End end{End::Of::kMachine, machine};
  if (machine == self_ || expelled_ || knows(end)) return;
  const auto is_there = [&](Rank rank) { return directory_.machine_of(rank) == machine; };
  std::unique_lock lock(ends_mutex_);  // so that no rank is added there meanwhile
  peers_[machine].fenced = true;
  for (Rank rank = 0; rank < fenced_.size(); ++rank) {
    if (is_there(rank)) fenced_[rank] = true;
  }
  lock.unlock();
  each_server(turn, [&](Server& server) { server.fence_off_origins(is_there); });
  log(end);
  each_server(turn, [&](Server& server) { server.origins_lost(is_there, Cause::kFailed); });
}

void DataPath::fence_off_window(Turn& turn, ContextId context) {
  const End end{End::Of::kWindow, context};
  if (knows(end)) return;
  bool is_window = false;
  for (const auto& each : locals_) {
    with_server(turn, each->rank,
                [&](Server& server) { is_window |= server.revoke_window(each->rank, context); });
  }
  if (is_window) log(end);
}

void DataPath::take_end(Turn& turn, const End& end) {
  if (knows(end)) return;
  if (end.of == End::Of::kRank && end.subject < fenced_.size()) {
    fence_off_rank(turn, static_cast<Rank>(end.subject));
  } else if (end.of == End::Of::kMachine && end.subject < peers_.size()) {
    fence_off_machine(turn, static_cast<MachineId>(end.subject));
  } else if (end.of == End::Of::kWindow) {
    fence_off_window(turn, end.subject);
    log(end);  // even with no such window here: a rank may pass the word on
  } else {
    return;
  }
  control_.end_passed_on(end);
}

std::byte* DataPath::append_to(SharedLink& shared, const wire::Header& header, Now now) {
  const auto start = [&](const wire::Header& its) {
    return wire::start_record(shared.link->append(wire::record_bytes(its.body_bytes), now), its);
  };
  if (shared.log_sent != logged_.load(std::memory_order_acquire)) [[unlikely]] {
    const std::lock_guard lock(ends_mutex_);
    for (auto next = log_.lower_bound(shared.log_sent); next != log_.end(); ++next) {
      const auto& [end, amendment] = next->second;
      if (amendment.empty()) {
        wire::put(start(wire::header_for<End>(0, 0)), end);
        shared.link->note_end();
      } else {
        const auto bytes = static_cast<std::uint32_t>(amendment.size());
        std::ranges::copy(amendment, start({bytes, wire::Kind::kAmendment}));
      }
    }
    shared.log_sent = logged_;
  }
  return start(header);
}

}  // namespace tidelock::protocol
