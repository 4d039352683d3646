#include "protocol/data/end_log.hpp"

#include <algorithm>

#include "protocol/cluster/rounds.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::protocol::data {

using cluster::kRoundsToForget;
using cluster::kRoundsToSpread;
using wire::End;

bool EndLog::is_known(const End& end) const {
  if (context_.directory.is_forgotten(family_of(end))) return true;
  const auto id = static_cast<std::uint32_t>(end.subject);
  if (end.of == End::Of::kRank) return ended_ranks_.contains(id);
  if (end.of == End::Of::kMachine) return ended_machines_.contains(id);
  const auto found = windows_.find(end.subject);
  return found != windows_.end() &&
         (found->second.is_logged || found->second.rounds >= kRoundsToSpread);
}

bool EndLog::knows(const End& end) {
  const std::lock_guard lock(mutex_);
  return is_known(end);
}

void EndLog::add(const End& end, Bytes tail) {
  const std::lock_guard lock(mutex_);
  if (is_known(end)) return;
  const auto id = static_cast<std::uint32_t>(end.subject);
  if (end.of == End::Of::kRank) ended_ranks_.insert(id), dying_.erase(id);
  if (end.of == End::Of::kMachine) ended_machines_.insert(id);
  if (end.of == End::Of::kWindow) windows_[end.subject].is_logged = true;
  const int rounds = end.of == End::Of::kWindow ? windows_[end.subject].rounds : 0;
  log_[logged_] = {end, {tail.begin(), tail.end()}, rounds};
  ++ends_logged_;
  ++logged_;
  context_.host.end_logged();
}

void EndLog::look_for_deaths() {
  if (context_.peers.size() == 1) return;
  for (const Rank rank : context_.host.dying_ranks()) {
    const End end{End::Of::kRank, rank};
    const std::lock_guard lock(mutex_);
    if (is_known(end) || !dying_.insert(rank).second) continue;
    log_[logged_].end = end;
    ++ends_logged_;
    after_deaths_ = ++logged_;
    context_.host.end_logged();
  }
}

void EndLog::note_gossip(ContextId context) {
  const std::lock_guard lock(mutex_);
  windows_.try_emplace(context);
}

void EndLog::pass_on(Bytes amendment, std::size_t machines) {
  if (context_.self >= machines) return;
  const std::lock_guard lock(mutex_);
  log_[logged_].bytes.assign(amendment.begin(), amendment.end());
  log_[logged_].machines = machines;
  ++logged_;
  context_.host.end_logged();
}

void EndLog::append_rest(SharedLink& shared, Now now) {
  const std::lock_guard lock(mutex_);
  for (auto next = log_.lower_bound(shared.log_sent); next != log_.end(); ++next) {
    const auto& [end, bytes, rounds, machines] = next->second;
    if (end) {
      std::byte* place = shared.start_record(wire::header_for<End>(0, 0, bytes.size()), now);
      std::ranges::copy(bytes, wire::put(place, *end));
      shared.link->note_end();
    } else if (shared.id.peer < machines) {
      const auto size = static_cast<std::uint32_t>(bytes.size());
      std::ranges::copy(bytes, shared.start_record({size, wire::Kind::kAmendment}, now));
    }
  }
  shared.log_sent = logged_;
}

void EndLog::count_round(const std::function<bool(const End&)>& is_gossiped) {
  const std::lock_guard lock(mutex_);
  for (auto& [position, logged] : log_) {
    if (!logged.end || logged.end->of == End::Of::kWindow || is_gossiped(*logged.end))
      ++logged.rounds;
  }
  std::erase_if(log_, [](const auto& each) { return each.second.rounds >= kRoundsToSpread; });
  for (auto& [context, window] : windows_) ++window.rounds;
  std::erase_if(windows_, [](const auto& each) { return each.second.rounds >= kRoundsToForget; });
}

WorldId EndLog::family_of(const End& end) const {
  const std::uint64_t rank = end.of == End::Of::kRank     ? end.subject
                             : end.of == End::Of::kWindow ? wire::maker_of(end.subject).value_or(0)
                                                          : 0;
  return is_rank(rank) ? context_.directory.family_of(static_cast<Rank>(rank)) : kFirstWorld;
}

// Only the family's own windows needed these fences, and all have gone with their ranks.
void EndLog::forget() {
  const std::lock_guard lock(mutex_);
  std::erase_if(log_, [this](const auto& each) {
    return each.second.end && context_.directory.is_forgotten(family_of(*each.second.end));
  });
}

std::size_t EndLog::kept() {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(log_, [](const auto& each) { return each.second.end.has_value(); });
}

void EndLog::add_ranks(std::size_t total) {
  const std::lock_guard lock(mutex_);
  may_act_.skip_to(context_.directory.skipped_to());
  may_act_.grow_to(total, [&](Rank rank, std::atomic<bool>& may_act) {
    may_act = !fenced_machines_.contains(context_.directory.machine_of(rank));
  });
}

void EndLog::erase_ranks(const Erasure& erased) {
  const std::lock_guard lock(mutex_);
  may_act_.erase(erased);
  ended_ranks_.erase(erased);
  dying_.erase(dying_.lower_bound(erased.first), dying_.lower_bound(erased.end));
}

void EndLog::fence_off_machine(MachineId machine) {
  const std::lock_guard lock(mutex_);  // so that no rank is added there meanwhile
  fenced_machines_.insert(machine);
  for (const Rank rank : context_.directory.ranks_between(0, static_cast<Rank>(may_act_.size()))) {
    if (context_.directory.machine_of(rank) == machine) may_act_[rank] = false;
  }
}

}  // namespace tidelock::protocol::data
