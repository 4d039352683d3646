#include "protocol/checkpoint/pacer.hpp"

#include <algorithm>
#include <cmath>

#include "base/scramble.hpp"
#include "protocol/checkpoint/line.hpp"
#include "protocol/checkpoint/room.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kShortest = 2s;
constexpr Seconds kLongest = 600s;
// A job that has lost nothing is taken to have had one loss, this long before it began.
constexpr Seconds kCalmBefore = 3600s;
// Losses are counted as if the job were this much older, so that an early one is no storm.
constexpr Seconds kHeadStart = 60s;
// A machine that joins hears by then of the job's losses, but not of how long it took to have them.
// So they count as one.
constexpr Time kCatchUp = 5s;
constexpr Time kTogether = 1s;
constexpr Time kPlaceKeptFor = 5s;     // in the line for memory, beyond two gaps between meetings
constexpr Time kLongestWay = 120s;     // that a save gives to others
constexpr int kSavesRemembered = 256;  // of single ranks, for the longest
constexpr Time kNever = 1000h;
// Ranks with this much take turns even where there is memory. Their saves share the link anyway.
constexpr std::int64_t kHugeState = 64 << 20;
// The cost of a first save is guessed.
constexpr Seconds kPerSave = 2ms;
constexpr double kBytesPerSecond = 500e6;      // half of that for large states
constexpr double kLargeBytesPerSecond = 60e6;  // for the rest of a large state

// Most of a large state's cost is in its transfers, which slow the group down and their receivers
// about as much. A small one's are too brief to show among the steps. A machine's ranks
// share its cores and its link, so a first guess goes by `all_bytes`, which they have together.
Seconds cost_of(const wire::CheckpointOffer& offer, Time work, std::uint64_t all_bytes) {
  const bool is_large = offer.bytes >= kLargeSegment;
  const auto rest = static_cast<double>(is_large ? offer.bytes - kLargeSegment : 0);
  const Seconds guess =
      kPerSave +
      Seconds(std::max(static_cast<double>(all_bytes) * (is_large ? 2 : 1) / kBytesPerSecond,
                       rest / kLargeBytesPerSecond));
  if (offer.pause_ns <= 0) return guess;
  const Seconds measured =
      Time(offer.pause_ns) +
      std::max(Seconds(work), Seconds(Time(offer.drag_ns)) * (is_large ? 2 : 0));
  // A save that its task's end has cut short shows only its pause.
  return is_large && work == 0s ? std::max(measured, guess) : measured;
}

}  // namespace

void Pacer::count_machines(std::size_t live, std::size_t lost, Time now) {
  const std::lock_guard lock(mutex_);
  live_ = std::max<std::size_t>(live, 1);
  if (lost <= lost_) return;
  lost_ = lost;
  if (std::exchange(machine_lost_at_, now) + kTogether <= now) ++outages_;
  if (now - began_ >= kCatchUp) return;
  lost_before_ = lost - 1;
  outages_ = 1;
}

void Pacer::note_setback(double share, Time now) {
  const std::lock_guard lock(mutex_);
  setbacks_ = now - began_ < kCatchUp ? share : setbacks_ + share;
}

void Pacer::note_lost_rank(Time now) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(rank_lost_at_, now) + kTogether > now) return;
  ranks_lost_ = now - began_ < kCatchUp ? 1 : ranks_lost_ + 1;
}

// Young's interval, for the losses that strike the rank's own group.
std::optional<Time> Pacer::advise(Rank rank, const wire::CheckpointOffer& offer, Time now,
                                  const wire::CheckpointName& name) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  offered_ -= std::exchange(saver.bytes, std::clamp<std::int64_t>(offer.bytes, 0, INT64_MAX >> 16));
  offered_ += saver.bytes;
  const Series& series = note_meeting(saver, name, now);
  if (series.is_asked) return std::nullopt;
  if (is_stopping_) return kNever;
  if (saver.ways_given > 0 && fixed_ != 0s) return 1s;
  if (fixed_ >= 0s) return fixed_;
  const Seconds age = now - began_;
  const double exposure = static_cast<double>(std::clamp<std::size_t>(offer.machines, 1, live_)) /
                          static_cast<double>(live_);
  // Machines that are lost together are mostly neighbours, as a group's are. So each further one
  // adds only the chance of a single machine.
  const auto further = static_cast<double>(lost_ - lost_before_ - outages_);
  const double strikes = static_cast<double>(outages_ + ranks_lost_) * exposure +
                         further / static_cast<double>(live_) + setbacks_;
  const Seconds between_losses =
      1 / std::max(strikes / (age + kHeadStart).count(), exposure / (age + kCalmBefore).count()) *
      1s;
  const Seconds cost = cost_of(offer, saver.last_work, offered_);
  Seconds best(std::sqrt(2 * cost.count() * between_losses.count()));
  // Groups that began together would all want the cores and memory at once, ever after.
  if (!series.has_saved && std::cmp_greater_equal(offered_, kLargeSegment))
    best *= 0.5 + static_cast<double>(scramble(hash_of(name)) % 1000) / 1000;
  // A save must be likely to keep more work than it costs, before its task ends.
  if (offer.useful_ns >= 0)
    best = std::max(best, between_losses * (cost / std::max(Time(offer.useful_ns), Time(1))));
  return std::chrono::duration_cast<Time>(std::clamp(best, kShortest, kLongest));
}

// Room is kept for groups that have waited longer, and none waits for itself. Each save here is
// taken to bring as much from another machine. A group keeps its place although it has the turn
// here, since another machine may refuse it.
bool Pacer::reserve(Rank rank, ContextId group, std::int64_t place,
                    const wire::CheckpointOffer& offer, Time now, bool has_drafts) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  if (saver.ways_given > 0 && now < saver.not_before) return false;
  saver.group = group;
  saver.reserved =
      2 * static_cast<std::size_t>(std::clamp<std::int64_t>(offer.bytes, 1, INT64_MAX >> 16));
  std::size_t all = 0;
  bool has_rival = has_drafts;
  bool has_begun = false;
  for (const auto& [its_rank, each] : savers_) {
    all += each.reserved;
    has_rival |= each.reserved != 0 && each.group != group;
    has_begun |= each.reserved != 0 && each.group == group && its_rank != rank;
  }
  std::erase_if(waiters_, [&](const auto& each) { return now > each.second.kept_until; });
  Waiter& own = waiters_[group];
  own.place = place;
  own.kept_until = now + 2 * longest_gap(saver) + kPlaceKeptFor;
  own.bytes[rank] = saver.reserved;
  for (const auto& [its_group, waiter] : waiters_) {
    if (has_begun || std::tie(waiter.place, its_group) >= std::tie(place, group)) continue;
    for (const auto& [its_rank, bytes] : waiter.bytes) {
      const auto other = savers_.find(its_rank);
      if (other == savers_.end() || other->second.group != its_group) continue;
      all += bytes - std::min(bytes, other->second.reserved);
      has_rival = true;
    }
  }
  const bool is_urgent =
      fixed_ == 0s || saver.is_asked || std::ranges::any_of(saver.series, &Series::is_owed);
  const bool is_over_a_quarter = offer.bytes >= kHugeState && !is_urgent && all > offered_ / 2;
  if (!has_rival || (!is_over_a_quarter && has_room_(all))) return true;
  saver.reserved = 0;
  return false;
}

void Pacer::release(Rank rank) {
  const std::lock_guard lock(mutex_);
  if (const auto found = savers_.find(rank); found != savers_.end()) found->second.reserved = 0;
}

void Pacer::save_began(Rank rank, const wire::CheckpointName& name, bool is_waiting, Time now) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  const auto series = std::ranges::find(saver.series, name, &Series::name);
  if (series != saver.series.end()) {
    series->is_answering = series->is_asked;
    series->is_waiting = is_waiting;
  }
  saver.work = {};
  if (!is_waiting || series != saver.series.end()) waiters_.erase(saver.group);
  if (!is_waiting) return;
  // A program may go on with saves alone.
  const Time last = std::exchange(saver.began_save_at, now);
  if (last != Time::min() && series == saver.series.end()) let_lapse(saver, nullptr, last, now);
}

void Pacer::note_work(Rank rank, Time spent) {
  const std::lock_guard lock(mutex_);
  if (const auto found = savers_.find(rank); found != savers_.end()) found->second.work += spent;
}

void Pacer::save_ended(Rank rank, bool is_done, const wire::CheckpointName& name, Time now,
                       Time spent, bool has_given_way) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  saver.reserved = 0;
  if (!has_given_way) saver.ways_given = 0;
  if (is_done) {
    saver.last_work = saver.work;
    longest_save_ = std::max(spent, longest_save_ - longest_save_ / kSavesRemembered);
    std::erase_if(unpaid_, [&](const Debt& each) { return each.name == name; });
  }
  const auto series = std::ranges::find(saver.series, name, &Series::name);
  if (series == saver.series.end()) return;
  series->has_saved |= is_done;
  series->is_waiting = false;
  if (std::exchange(series->is_answering, false) && is_done) note_answer(saver, *series, now);
}

// Every machine of the group draws the same share of a range that doubles.
void Pacer::give_way(Rank rank, ContextId call, Time spent, Time now) {
  const std::lock_guard lock(mutex_);
  Saver& saver = savers_[rank];
  const Time range =
      std::min(std::max<Time>(spent, 1s) * (1 << std::min(saver.ways_given++, 8)), kLongestWay);
  saver.not_before = now + range / 1000 * static_cast<int>(scramble(call) % 1000);
}

bool Pacer::offers(Rank rank) {
  const std::lock_guard lock(mutex_);
  const auto found = savers_.find(rank);
  return found != savers_.end() && found->second.offers;
}

std::optional<std::uint64_t> Pacer::offered_bytes() {
  const std::lock_guard lock(mutex_);
  std::optional<std::uint64_t> all;
  for (const auto& [rank, saver] : savers_) {
    if (saver.offers) all = all.value_or(0) + saver.bytes;
  }
  return all;
}

std::vector<Rank> Pacer::enlisted() {
  const std::lock_guard lock(mutex_);
  std::vector<Rank> all;
  for (const auto& [rank, saver] : savers_) {
    if (saver.is_enlisted) all.push_back(rank);
  }
  return all;
}

}  // namespace tidelock::protocol::checkpoint
