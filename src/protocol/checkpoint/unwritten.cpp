#include "protocol/checkpoint/unwritten.hpp"

#include <algorithm>

namespace tidelock::protocol::checkpoint {

void Unwritten::note(const void* keeper, Entry entry) {
  const std::lock_guard lock(mutex_);
  entries_[keeper] = std::move(entry);
}

void Unwritten::clear(const void* keeper) {
  const std::lock_guard lock(mutex_);
  entries_.erase(keeper);
}

std::vector<Unwritten::Entry> Unwritten::list() const {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> all;
  all.reserve(entries_.size());
  for (const auto& [keeper, entry] : entries_) all.push_back(entry);
  std::ranges::sort(all, {}, &Entry::name);
  return all;
}

bool Unwritten::has_awaited() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [](const auto& each) { return !each.second.is_lost; });
}

bool Unwritten::has_lost() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [](const auto& each) { return each.second.is_lost; });
}

std::vector<CheckpointEvent> Unwritten::events() const {
  std::vector<CheckpointEvent> events;
  for (const Entry& entry : list()) {
    if (!entry.is_told_here) continue;
    events.push_back({.name = entry.name, .step = entry.step, .left_unwritten = true});
    if (entry.is_mirror) events.back().holders.emplace();
  }
  return events;
}

}  // namespace tidelock::protocol::checkpoint
