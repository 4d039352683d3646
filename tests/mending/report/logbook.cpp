// Counts strips, times epochs and stalls, and keeps a copy on another rank.
#include "report/logbook.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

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
  latencies.add(other.latencies);
}

void add_rows(std::vector<Row>& sum, const std::vector<Row>& rows) {
  sum.resize(std::max(sum.size(), rows.size()));
  for (std::size_t tick = 0; tick < rows.size(); ++tick) sum[tick].add(rows[tick]);
}

void Logbook::open_window() {
  of_lost_wards();
  keeper_ = neighbour_in_group(placement_, 1);
  ward_ = neighbour_in_group(placement_, -1);
  own_.rank = world_rank();
  rows_copied_ = 0;
  window_.open(kWindowBytes, kWindowBytes);
  window_.clear(0, kWindowBytes);
}

void Logbook::count_epoch(int target, std::span<const Letter> strips, double started) {
  const double time = now();
  const auto tick = static_cast<std::size_t>(std::min(time / options_.tick, kMaxRows - 1.0));
  own_.rows.resize(std::max(own_.rows.size(), tick + 1));
  Row& row = own_.rows[tick];
  Totals& totals = own_.totals;
  const bool crosses = !placement_.is_near(target);
  for (const Letter& strip : strips) {
    const auto bytes = static_cast<std::int64_t>(strip.bytes());
    ++row.operations;
    row.crossing += crosses;
    row.bytes += bytes;
    totals.smallest_strip = totals.operations++ ? std::min(totals.smallest_strip, bytes) : bytes;
    totals.largest_strip = std::max(totals.largest_strip, bytes);
  }
  row.latencies.count(time - started);
  ++row.epochs;
}

void Logbook::count_member(int member) {
  ++own_.totals.members_computed;
  const int every = options_.seconds > 0 ? 4 * placement_.groups() : (options_.members + 9) / 10;
  if (member % every == 0) fmt::print(stderr, "{:7.2f} s  member {} is done\n", now(), member);
}

void Logbook::count_empty_queues() {
  if (own_.totals.first_idle == 0) own_.totals.first_idle = now();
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
  if (window_.is_open() && time > last_copy_ + 1) copy_to_keeper();
}

bool Logbook::collect(MPI_Comm group, int captain, bool is_substitute) {
  std::vector<Row> rows = is_substitute ? std::exchange(own_.rows, {}) : std::vector<Row>();
  auto count = static_cast<int>(rows.size());
  if (!succeeded(MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_MAX, group))) return false;
  rows.resize(count);
  std::vector<Row> sum(count);
  const auto words = static_cast<int>(count * (sizeof(Row) / sizeof(std::int64_t)));
  if (!succeeded(MPI_Reduce(rows.data(), sum.data(), words, MPI_INT64_T, MPI_SUM, captain, group)))
    return false;
  add_rows(own_.rows, sum);
  rows_copied_ = 0;
  const LongestCalls longest = own().totals.longest;
  return succeeded(MPI_Allreduce(&longest, &own_.totals.longest, sizeof longest / sizeof(double),
                                 MPI_DOUBLE, MPI_MAX, group));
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
  own_.totals.longest.add(longest_calls());
  return own_;
}

const std::vector<Logbook::Record>& Logbook::of_lost_wards() {
  if (ward_ < 0 || index_in_sorted(members_of(survivors()), ward_) >= 0) return lost_wards_;
  Record& record = lost_wards_.emplace_back(Record{std::exchange(ward_, -1)});
  window_.epoch(world_rank(), [&] {
    record.totals = window_.at<Totals>(0);
    record.events = window_.at<events::List>(kEvents);
    const Row* first = &window_.at<Row>(kRows);
    record.rows.assign(first, first + kMaxRows);
  });
  while (!record.rows.empty() && record.rows.back().epochs == 0) record.rows.pop_back();
  return lost_wards_;
}

}  // namespace ensemble
