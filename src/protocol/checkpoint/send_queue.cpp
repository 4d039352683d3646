#include "protocol/checkpoint/send_queue.hpp"

namespace tidelock::protocol::checkpoint {

const SendQueue::Entry* SendQueue::enter(Host& store, Purpose purpose) {
  const std::lock_guard lock(mutex_);
  const auto place = std::ranges::upper_bound(entries_, purpose, {}, &Entry::purpose);
  const Entry& added = *entries_.emplace(place, store, purpose);
  admit();
  return &added;
}

void SendQueue::leave(const Entry* entry) {
  const std::lock_guard lock(mutex_);
  entries_.remove_if([&](const Entry& each) { return &each == entry; });
  admit();
}

void SendQueue::admit() {
  if (entries_.empty()) return;
  const std::size_t most =
      entries_.front().purpose == Purpose::kRestore ? kBesideRestores : kAtOnce;
  std::size_t sending = std::ranges::count_if(entries_, [](const Entry& each) {
    return each.purpose != Purpose::kRestore && each.may_send;
  });
  for (Entry& each : entries_) {
    if (each.may_send) continue;
    if (each.purpose != Purpose::kRestore && sending++ >= most) return;
    each.may_send = true;
    each.store.run_in_store([] {});
  }
}

}  // namespace tidelock::protocol::checkpoint
