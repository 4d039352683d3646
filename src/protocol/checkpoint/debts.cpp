// The pacer's record of the saves that ranks have been asked for, and have yet to make.
#include <algorithm>

#include "protocol/checkpoint/line.hpp"
#include "protocol/checkpoint/pacer.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr Time kLapsesAfter = 3s;  // beyond two gaps between meetings
constexpr Time kUnknownGap = 300s;
constexpr Time kAwaitSecondMeeting = 15s;  // by a rank that leaves. The default grace is 25 s
constexpr std::size_t kMostNames = 256;    // of a rank, before lapsed ones are forgotten
// For so long after a save, the world's tally may still have its name.
constexpr Time kTallyLags = 2s;

}  // namespace

void Pacer::enlist(Rank rank, const wire::CheckpointName& name) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  saver.is_enlisted = true;
  for (Series& each : saver.series) each.has_lapsed |= name.text().empty() || each.name == name;
  saver.offers = !std::ranges::all_of(saver.series, &Series::has_lapsed);
  saver.is_asked &= saver.offers;
  saver.reserved = 0;
  if (!saver.offers) waiters_.erase(saver.group);
}

// No call says that a name has had its last offer. It lapses when others go on meeting without it,
// so a rank that hangs keeps all its debts. One that has met only once may be offered seldom, or
// never again.
Pacer::Series& Pacer::note_meeting(Saver& saver, const wire::CheckpointName& name, Time now) const {
  std::vector<Series>& all = saver.series;
  auto own = std::ranges::find(all, name, &Series::name);
  if (own == all.end()) {
    if (all.size() >= kMostNames) std::erase_if(all, std::mem_fn(&Series::has_lapsed));
    if (all.size() >= kMostNames) all.erase(std::ranges::min_element(all, {}, &Series::met_at));
    own = all.insert(all.end(), {.name = name, .met_at = now, .has_lapsed = true});
  } else {
    own->gap = now - std::exchange(own->met_at, now);
  }
  const bool is_new = std::exchange(own->has_lapsed, false);
  saver.offers = own->has_met = true;
  own->is_asked |= saver.is_asked || (is_new && leaves(saver));
  let_lapse(saver, &*own, now - own->gap.value_or(0s), now);
  return *own;
}

// The rank has gone on since then with `own`, or with saves of a name that it does not offer.
void Pacer::let_lapse(Saver& saver, Series* own, Time since, Time now) const {
  saver.leaves_since = leaves(saver) ? saver.leaves_since.value_or(now) : std::optional<Time>();
  const bool has_waited = now - saver.leaves_since.value_or(now) > kAwaitSecondMeeting;
  for (Series& each : saver.series) {
    const Time gap = std::max(each.gap.value_or(has_waited ? 0s : kUnknownGap), now - since);
    if (now - each.met_at <= 2 * gap + kLapsesAfter) continue;
    // A move has the time to save what was computed during that wait.
    if (own != nullptr) own->is_asked |= each.is_owed() && saver.is_leaving && !is_stopping_;
    each.has_lapsed = true;
  }
  saver.offers = !std::ranges::all_of(saver.series, &Series::has_lapsed);
  saver.is_asked &= saver.offers;
}

Time Pacer::longest_gap(const Saver& saver) {
  Time longest{};
  for (const Series& each : saver.series)
    longest = std::max(longest, each.has_lapsed ? 0s : each.gap.value_or(0s));
  return longest;
}

void Pacer::note_answer(Saver& saver, Series& series, Time now) const {
  saver.is_asked = series.is_asked = false;
  series.answered_at = now;
  saver.has_stopped = leaves(saver);
}

void Pacer::rank_ended(Rank rank, bool has_finalized) {
  const std::lock_guard lock(mutex_);
  const auto ended = savers_.extract(rank);
  if (!ended) return;
  offered_ -= ended.mapped().bytes;
  for (const Series& each : ended.mapped().series) {
    if (has_finalized || !each.is_owed()) continue;
    std::erase_if(unpaid_, [&](const Debt& old) { return old.name == each.name; });
    unpaid_.push_back({.rank = rank, .name = each.name, .has_met = each.has_met, .has_died = true});
  }
}

// A rank that waits for its save has computed nothing since that began, and nor has one that stands
// still.
void Pacer::ask(Saver& saver) {
  saver.is_asked = saver.offers;
  for (Series& each : saver.series) {
    if (saver.is_leaving && each.answered_at >= each.met_at) continue;
    each.is_asked = true;
    each.is_answering = each.has_met = each.is_waiting;
  }
}

void Pacer::ask_to_save(Rank rank) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  if (!leaves(saver)) ask(saver);
  saver.is_leaving = true;
}

void Pacer::let_stay(Rank rank) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  saver.is_leaving = saver.has_stopped = false;
}

void Pacer::ask_all(bool is_last_time) {
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return;
  unpaid_.clear();
  is_stopping_ = is_last_time;
  for (auto& [rank, saver] : savers_) ask(saver);
}

void Pacer::call_off_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = false;
}

bool Pacer::is_stopping() {
  const std::lock_guard lock(mutex_);
  return is_stopping_;
}

std::vector<Pacer::Debt> Pacer::debts() {
  const std::lock_guard lock(mutex_);
  std::vector<Debt> all = unpaid_;
  for (const auto& [rank, saver] : savers_) {
    for (const Series& each : saver.series) {
      if (each.is_owed()) all.push_back({rank, each.name, each.has_met, each.is_answering});
    }
  }
  return all;
}

Tally Pacer::tally(Rank rank) {
  const std::lock_guard lock(mutex_);
  const Saver& saver = savers_[rank];
  Tally all{.has_stopped = saver.has_stopped};
  for (const Series& each : saver.series) {
    if (!each.is_owed()) continue;
    const std::uint64_t hash = hash_of(each.name);
    all.merge(each.is_answering ? Tally::pending() : Tally{hash, hash, 1});
  }
  return all;
}

void Pacer::note_tally(Rank rank, const Tally& of_world) {
  const std::lock_guard lock(mutex_);
  if (const auto found = savers_.find(rank); found != savers_.end())
    found->second.of_world = of_world;
}

wire::Course Pacer::course(Rank rank, Time now, bool is_between_tasks) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  if (!leaves(saver)) return wire::Course::kStay;
  if (std::ranges::any_of(saver.series, &Series::is_owed)) return wire::Course::kGoOn;
  saver.has_stopped |= is_between_tasks;
  const auto is_own = [&](std::uint64_t hash) {
    return std::ranges::any_of(saver.series, [&](const Series& each) {
      return each.answered_at > now - kTallyLags && hash_of(each.name) == hash;
    });
  };
  const Tally& all = saver.of_world;
  const bool is_needed = all.has_unbegun() && !(is_own(all.lowest) && is_own(all.highest));
  // A move would wait for ever, but a stop has its grace.
  return is_needed && !(is_between_tasks && is_stopping_) ? wire::Course::kGoOn
                                                          : wire::Course::kStandStill;
}

Time Pacer::time_to_save() {
  const std::lock_guard lock(mutex_);
  Time gap{};
  for (const auto& [rank, saver] : savers_) gap = std::max(gap, longest_gap(saver));
  return gap + longest_save_;
}

}  // namespace tidelock::protocol::checkpoint
