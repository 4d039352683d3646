#include "protocol/data/end_log.hpp"

#include "wire/unique_ids.hpp"

namespace tidelock::protocol::data {

using wire::End;

bool EndLog::knows(const End& end) {
  const std::lock_guard lock(mutex_);
  return known_.contains(end) || context_.directory.is_forgotten(family_of(end));
}

void EndLog::add(const End& end) {
  const std::lock_guard lock(mutex_);
  if (context_.directory.is_forgotten(family_of(end)) || !known_.insert(end).second) return;
  log_[logged_].end = end;
  ++logged_;
}

void EndLog::pass_on(Bytes amendment, std::size_t machines) {
  if (context_.self >= machines) return;
  const std::lock_guard lock(mutex_);
  log_[logged_].amendment.assign(amendment.begin(), amendment.end());
  log_[logged_].machines = machines;
  ++logged_;
}

void EndLog::append_rest(SharedLink& shared, Now now) {
  const std::lock_guard lock(mutex_);
  for (auto next = log_.lower_bound(shared.log_sent); next != log_.end(); ++next) {
    const auto& [end, amendment, machines] = next->second;
    if (amendment.empty()) {
      wire::put(shared.start_record(wire::header_for<End>(0, 0), now), end);
      shared.link->note_end();
    } else if (shared.id.peer < machines) {
      const auto bytes = static_cast<std::uint32_t>(amendment.size());
      std::ranges::copy(amendment, shared.start_record({bytes, wire::Kind::kAmendment}, now));
    }
  }
  shared.log_sent = logged_;
}

WorldId EndLog::family_of(const End& end) const {
  const std::uint64_t rank = end.of == End::Of::kRank     ? end.subject
                             : end.of == End::Of::kWindow ? wire::maker_of(end.subject).value_or(0)
                                                          : 0;
  return rank < fenced_.size() ? context_.directory.family_of(static_cast<Rank>(rank))
                               : kFirstWorld;
}

// Only the family's own windows needed these fences, and all have gone with their ranks.
void EndLog::forget() {
  const auto is_obsolete = [this](const End& end) {
    return context_.directory.is_forgotten(family_of(end));
  };
  const std::lock_guard lock(mutex_);
  std::erase_if(known_, is_obsolete);
  std::erase_if(log_, [&](const auto& entry) {
    return entry.second.amendment.empty() && is_obsolete(entry.second.end);
  });
}

std::size_t EndLog::kept() {
  const std::lock_guard lock(mutex_);
  return known_.size();
}

void EndLog::add_ranks(std::size_t total) {
  const std::lock_guard lock(mutex_);
  fenced_.grow_to(total, [&](Rank rank, std::atomic<bool>& fenced) {
    fenced = fenced_machines_.contains(context_.directory.machine_of(rank));
  });
}

void EndLog::fence_off_machine(MachineId machine) {
  const std::lock_guard lock(mutex_);  // so that no rank is added there meanwhile
  fenced_machines_.insert(machine);
  for (Rank rank = 0; rank < fenced_.size(); ++rank) {
    if (context_.directory.machine_of(rank) == machine) fenced_[rank] = true;
  }
}

}  // namespace tidelock::protocol::data
