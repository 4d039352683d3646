// Counts strips, times epochs and stalls, and keeps a copy on another rank.
#include "report/logbook.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "faults.hpp"

namespace ensemble {
namespace {

// The window: the ward's totals, events and rows.
constexpr std::size_t kEvents = sizeof(Totals);
constexpr std::size_t kRows = kEvents + sizeof(events::List);
constexpr std::size_t kWindowBytes = kRows + Logbook::kMaxRows * sizeof(Row);

int neighbour_in_group(const Placement& placement, int distance) {
  const std::vector<int>& ranks = placement.mates();
  return ranks[(placement.seat() + std::ssize(ranks) + distance) % std::ssize(ranks)];
}

}  // namespace

void Row::add(const Row& other) {
  operations += other.operations;
  crossing += other.crossing;
  bytes += other.bytes;
  epochs += other.epochs;
  for (int bucket = 0; bucket < kBuckets; ++bucket) latency[bucket] += other.latency[bucket];
}

double Row::quantile(double fraction) const {
  double remaining = fraction * static_cast<double>(epochs);
  for (int bucket = 0; bucket < kBuckets && epochs > 0; ++bucket) {
    remaining -= static_cast<double>(latency[bucket]);
    if (remaining <= 0) return 1e-6 * std::exp2((bucket + 0.5) / kBucketsPerDoubling);
  }
  return 0;
}

Logbook::Logbook(const Options& options, const Placement& placement)
    : options_(options),
      placement_(placement),
      keeper_(neighbour_in_group(placement, 1)),
      ward_(neighbour_in_group(placement, -1)),
      window_("logbook", kWindowBytes, kWindowBytes),
      own_{world_rank()} {}

void Logbook::count_epoch(int target, std::span<const Letter> strips, double started) {
  const double time = now();
  const auto tick = static_cast<std::size_t>(std::min(time / options_.tick, kMaxRows - 1.0));
  own_.rows.resize(tick + 1);
  Row& row = own_.rows[tick];
  Totals& totals = own_.totals;
  const bool crosses = placement_.machine_of(target) != placement_.machine_of(world_rank());
  for (const Letter& strip : strips) {
    const auto bytes = static_cast<std::int64_t>(strip.bytes());
    ++row.operations;
    row.crossing += crosses;
    row.bytes += bytes;
    totals.smallest_strip = totals.operations++ ? std::min(totals.smallest_strip, bytes) : bytes;
    totals.largest_strip = std::max(totals.largest_strip, bytes);
  }
  const double bucket = std::log2(std::max((time - started) * 1e6, 1.0)) * Row::kBucketsPerDoubling;
  ++row.latency[std::min(static_cast<int>(bucket), Row::kBuckets - 1)];
  ++row.epochs;
}

void Logbook::count_member(int member) {
  ++own_.totals.members_computed;
  const int every = options_.seconds > 0 ? 4 * placement_.groups() : (options_.members + 9) / 10;
  if (member % every == 0) fmt::print(stderr, "{:7.2f} s  member {} is done\n", now(), member);
}

void Logbook::count_end_of_round() {
  if (own_.totals.first_idle == 0) own_.totals.first_idle = now();
  mark(false);
}

void Logbook::mark(bool has_work) {
  const double time = now();
  if (has_work) own_.totals.last_step = time;
  if (had_work_ && awakenings_ == faults::awakenings()) {
    own_.totals.longest_stall = std::max(own_.totals.longest_stall, time - last_mark_);
  }
  awakenings_ = faults::awakenings();
  had_work_ = has_work;
  last_mark_ = time;
  if (time > last_copy_ + 1) copy_to_keeper();
}

void Logbook::copy_to_keeper() {
  last_copy_ = now();
  const Record& record = own();
  const bool saved = window_.epoch(keeper_, [&] {
    window_.put(&record.totals, sizeof(Totals), 0);
    window_.put(&record.events, sizeof record.events, kEvents);
    window_.put(record.rows.data() + rows_copied_,
                (record.rows.size() - rows_copied_) * sizeof(Row),
                kRows + rows_copied_ * sizeof(Row));
  });
  if (saved && !record.rows.empty()) rows_copied_ = record.rows.size() - 1;
}

const Logbook::Record& Logbook::own() {
  own_.events = events::seen();
  return own_;
}

Logbook::Record Logbook::ward_record() {
  Record record{ward_};
  window_.epoch(world_rank(), [&] {
    record.totals = window_.at<Totals>(0);
    record.events = window_.at<events::List>(kEvents);
    const Row* first = &window_.at<Row>(kRows);
    record.rows.assign(first, first + kMaxRows);
  });
  while (!record.rows.empty() && record.rows.back().epochs == 0) record.rows.pop_back();
  return record;
}

}  // namespace ensemble
