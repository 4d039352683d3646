#include "protocol/checkpoint/send_queue.hpp"

namespace tidelock::protocol::checkpoint {

SendQueue::Entry* SendQueue::enter(Host& store, Purpose purpose, MachineId to) {
  const std::lock_guard lock(mutex_);
  const auto place = std::ranges::upper_bound(entries_, purpose, {}, &Entry::purpose);
  Entry& added = *entries_.insert(place, {store, purpose, to});
  admit();
  return &added;
}

void SendQueue::leave(Entry* entry) {
  const std::lock_guard lock(mutex_);
  const MachineId to = entry->to;
  count(*entry, -entry->under_way);
  entries_.remove_if([&](const Entry& each) { return &each == entry; });
  if (entries_.empty()) throttle_.note_rest();
  admit();
  wake_after(to);
}

bool SendQueue::has_turn(const Entry& entry) {
  const std::lock_guard lock(mutex_);
  return entry.has_turn;
}

// A receiver that has stopped must not hold up what is for the others.
bool SendQueue::has_room(const Entry& entry) const {
  return entry.purpose == Purpose::kRestore || under_way_ < throttle_.limit() ||
         !under_way_to_.contains(entry.to);
}

bool SendQueue::may_send(Entry& entry) {
  const std::lock_guard lock(mutex_);
  if (!entry.has_turn || (entry.yields && entry.under_way > 0)) return false;
  entry.is_throttled = !has_room(entry);
  if (entry.is_throttled) throttle_.note_wait();
  return !entry.is_throttled;
}

void SendQueue::note_sent(Entry& entry, std::int64_t bytes) {
  const std::lock_guard lock(mutex_);
  count(entry, bytes);
}

void SendQueue::note_credit(Entry& entry, std::int64_t bytes, Time round_trip, Time now,
                            bool yields) {
  const std::lock_guard lock(mutex_);
  count(entry, -std::min(bytes, entry.under_way));
  entry.yields = yields || entries_.front().purpose == Purpose::kRestore;
  entry.yields ? throttle_.note_rest() : throttle_.note_credit(bytes, round_trip, now);
  entry.is_throttled = false;  // its store is awake
  wake_after(entry.to);
}

void SendQueue::count(Entry& entry, std::int64_t bytes) {
  entry.under_way += bytes;
  under_way_ += bytes;
  if ((under_way_to_[entry.to] += bytes) == 0) under_way_to_.erase(entry.to);
}

// The first in line, and the first for that machine if nothing is on its way there. If they leave
// room, their credits or their ends wake the next.
void SendQueue::wake_after(MachineId freed) {
  bool wants_any = under_way_ < throttle_.limit();
  bool wants_own = !under_way_to_.contains(freed);
  for (Entry& each : entries_) {
    if (!wants_any && !wants_own) return;
    if (!each.is_throttled || !(wants_any || each.to == freed)) continue;
    wants_any = each.is_throttled = false;
    wants_own &= each.to != freed;
    each.store.run_in_store([] {});
  }
}

void SendQueue::admit() {
  if (entries_.empty()) return;
  const std::size_t most =
      entries_.front().purpose == Purpose::kRestore ? kBesideRestores : kAtOnce;
  std::size_t sending = std::ranges::count_if(entries_, [](const Entry& each) {
    return each.purpose != Purpose::kRestore && each.has_turn;
  });
  for (Entry& each : entries_) {
    if (each.has_turn) continue;
    if (each.purpose != Purpose::kRestore && sending++ >= most) return;
    each.has_turn = true;
    each.store.run_in_store([] {});
  }
}

}  // namespace tidelock::protocol::checkpoint
