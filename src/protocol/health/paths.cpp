#include "protocol/health/paths.hpp"

#include <numeric>

#include "protocol/health/machine_health.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::health {
namespace {

// A burst of news may overflow its receiver, which says nothing of the path.
constexpr Time kLeastGap = 10ms;

// A count that has leapt belongs to a long cut, or has begun again.
std::uint16_t growth(std::uint16_t before, std::uint16_t after) {
  constexpr std::uint16_t kLeap = 64;
  const auto difference = static_cast<std::uint16_t>(after - before);
  return difference < kLeap ? difference : 0;
}

std::size_t better_half(std::size_t count) { return (count + 1) / 2; }

}  // namespace

void Paths::set_neighbours(const std::vector<MachineId>& neighbours) {
  auto old = std::exchange(paths_, {});
  for (const MachineId machine : neighbours) paths_[machine] = std::move(old[machine]);
}

std::optional<Preface> Paths::preface(MachineId to, const Vitals& own, Time now) {
  const auto found = paths_.find(to);
  if (found == paths_.end()) return std::nullopt;
  Path& path = found->second;
  if (path.sent_at && now - *path.sent_at < kLeastGap) return std::nullopt;
  path.sent_at = now;
  Preface& next = path.next;
  next.vitals = own;
  next.stamp = stamp_of(now);
  ++next.sent;
  if (path.latest) {
    next.has_echo = 1;
    next.echo = path.latest->stamp + stamp_of(now - path.arrived);
  }
  return next;
}

void Paths::receive(MachineId from, const Preface& preface, Time arrived) {
  const auto found = paths_.find(from);
  if (found == paths_.end()) return;
  Path& path = found->second;
  if (const std::optional<Preface>& last = path.latest) {
    const bool was_overtaken = microseconds_from(last->stamp, preface.stamp) <= 0;
    if (was_overtaken && arrived - path.arrived < kPeriod) {
      if (take_back_miss(path.tallies[kIn])) --path.next.missed;
      return;
    }
    const std::uint16_t gap = growth(last->sent + 1, preface.sent);
    ++path.next.received;
    path.next.missed += gap;
    Tally& in = path.tallies[kIn][period_];
    Tally& out = path.tallies[kOut][period_];
    in = in + Tally{1, gap};
    out =
        out + Tally{growth(last->received, preface.received), growth(last->missed, preface.missed)};
    for (int late = growth(preface.missed, last->missed); late > 0; --late)
      take_back_miss(path.tallies[kOut]);
  }
  path.latest = preface;
  path.arrived = arrived;
  if (preface.has_echo != 0) {
    path.round_trips.push_back(std::max(1, microseconds_from(preface.echo, stamp_of(arrived))));
  }
}

// For a packet that came after all. Returns false if none has been missed lately.
bool Paths::take_back_miss(std::span<Tally> periods) const {
  for (std::size_t back = 0; back < kPeriodsOfLoss; ++back) {
    Tally& tally = periods[(period_ + kPeriodsOfLoss - back) % kPeriodsOfLoss];
    if (tally.missed == 0) continue;
    tally = {tally.received + 1, tally.missed - 1};
    return true;
  }
  return false;
}

std::vector<Vitals> Paths::vitals_of(const std::vector<MachineId>& machines) const {
  std::vector<Vitals> found;
  for (const auto& [machine, path] : paths_) {
    if (path.latest && std::ranges::count(machines, machine) != 0) {
      found.push_back(path.latest->vitals);
    }
  }
  return found;
}

void Paths::read_loss(const std::vector<const Path*>& paths, Direction direction,
                      PathReading& reading) {
  const auto sum = [](std::span<const Tally> some) {
    return std::accumulate(some.begin(), some.end(), Tally{});
  };
  std::vector<Tally> totals;
  totals.reserve(paths.size());
  for (const Path* path : paths) totals.push_back(sum(path->tallies[direction]));
  std::ranges::sort(totals, {}, &Tally::loss);
  const auto on_best = [&](std::size_t count) {
    return thousandths(sum(std::span(totals).first(count)).loss());
  };
  const std::size_t half = better_half(paths.size());
  reading.loss = std::max(reading.loss, on_best(std::max(half, paths.size() - 1)));
  reading.loss_on_better_half = std::max(reading.loss_on_better_half, on_best(half));
}

PathReading Paths::read_all() const {
  const auto is_timely = [](std::uint32_t round_trip) { return round_trip * 1us < timing::kLease; };
  bool any_timely = false;
  std::vector<const Path*> all;
  for (const auto& [machine, path] : paths_) {
    all.push_back(&path);
    any_timely |= std::ranges::any_of(path.round_trips, is_timely);
  }
  if (all.empty()) return {};
  PathReading reading;
  for (const Direction direction : {kIn, kOut}) read_loss(all, direction, reading);
  return {.any_timely = any_timely, .loses_too_much = reading.loss >= Slowness::kTooMuchLoss};
}

PathReading Paths::end_period(const std::vector<MachineId>& trusted) {
  PathReading reading = read_all();
  std::vector<const Path*> read;
  std::vector<std::pair<std::uint32_t, MachineId>> medians;
  for (auto& [machine, path] : paths_) {
    if (std::ranges::count(trusted, machine) == 0) continue;
    read.push_back(&path);
    for (const auto& tallies : path.tallies) {
      reading.missed += tallies[period_].missed;
      reading.received += tallies[period_].received;
    }
    if (path.round_trips.empty()) continue;
    std::ranges::sort(path.round_trips);
    medians.emplace_back(path.round_trips[path.round_trips.size() / 2], machine);
  }
  std::ranges::sort(medians);
  // A path that has had no round trip counts among the worse half.
  if (const std::size_t half = better_half(read.size()); half > 0 && medians.size() >= half) {
    for (std::size_t i = 0; i < half; ++i) reading.quickest.push_back(medians[i].second);
    reading.round_trip_us = medians[half - 1].first;
  }
  if (!read.empty()) {
    for (const Direction direction : {kIn, kOut}) read_loss(read, direction, reading);
  }

  period_ = (period_ + 1) % kPeriodsOfLoss;
  for (auto& [machine, path] : paths_) {
    path.round_trips.clear();
    for (auto& tallies : path.tallies) tallies[period_] = {};
  }
  return reading;
}

}  // namespace tidelock::protocol::health
