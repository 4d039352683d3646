// The printed summary, summary.json, timeline.csv, coast.csv and surge.csv.
#include "report/summary.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/files.hpp"

namespace ensemble {
namespace {

using events::Event;

double ratio(std::int64_t part, std::int64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

// Several ranks notice the same loss, or the same move of a queue.
std::vector<Event> without_repeats(std::vector<Event> all) {
  std::ranges::sort(all, {}, &Event::time);
  std::vector<Event> kept;
  for (const Event& event : all) {
    const auto same = [&](const Event& other) {
      return other.kind == event.kind && other.rank == event.rank && other.target == event.target;
    };
    if (event.kind == Event::kReclaimed || std::ranges::none_of(kept, same)) kept.push_back(event);
  }
  return kept;
}

}  // namespace

Summary::Summary(const Options& options, const Round::Terms& terms, const Placement& placement,
                 std::size_t window_bytes, const Measurements& measured, const Answer& answer,
                 const std::vector<Progress>& progress)
    : options_(options),
      placement_(placement),
      window_bytes_(window_bytes),
      full_size_(terms.full_size),
      measured_(measured),
      answer_(answer) {
  for (const Row& row : measured.rows) total_.add(row);
  add_ranks();
  for (const Progress& member : progress) {
    const double share = member.share_done_at(terms.start_date + busy_seconds_) -
                         member.share_done_at(terms.start_date);
    goodput_ += share * options.steps / busy_seconds_;
  }
  for (int tick = 1; const Row& row : measured.rows) {
    if (tick < Logbook::kMaxRows && tick * options.tick <= busy_seconds_) {
      tick_rates_.push_back(static_cast<double>(row.operations) / options.tick);
    }
    ++tick;
  }
  if (tick_rates_.empty()) tick_rates_ = {static_cast<double>(total_.operations) / work_seconds_};
  std::ranges::sort(tick_rates_);
}

void Summary::add_ranks() {
  std::int64_t fewest = total_.operations;
  std::vector<bool> survived(world_size());
  busy_seconds_ = measured_.gathered_at;
  for (const auto& [rank, is_survivor, is_asked_to_stop, totals] : measured_.ranks) {
    survived[rank] = is_survivor != 0;
    if (is_survivor != 0) fewest = std::min(fewest, totals.operations);
    if (totals.operations > 0 &&
        (extremes_.smallest_strip == 0 || totals.smallest_strip < extremes_.smallest_strip)) {
      extremes_.smallest_strip = totals.smallest_strip;
    }
    extremes_.largest_strip = std::max(extremes_.largest_strip, totals.largest_strip);
    extremes_.longest_stall = std::max(extremes_.longest_stall, totals.longest_stall);
    extremes_.longest.add(totals.longest);
    extremes_.members_computed += totals.members_computed;
    work_seconds_ = std::max(work_seconds_, totals.last_step);
    if (totals.first_idle > 0) busy_seconds_ = std::min(busy_seconds_, totals.first_idle);
  }
  for (int rank = 0; rank < world_size(); ++rank) {
    if (!survived[rank]) lost_.push_back(rank);
  }
  logbooks_lost_ = world_size() - static_cast<int>(measured_.ranks.size());
  worst_rank_share_ = ratio(fewest * full_size_, total_.operations);
  events_ = without_repeats(measured_.events);
  for (const Event& event : events_) {
    if (event.kind == Event::kDropped && survived[event.rank])
      dropped_survivors_.push_back(event.rank);
  }
}

void Summary::print() const {
  fmt::print("\n{}{}{}", answer_lines(), speed_lines(), fault_lines());
  std::fflush(stdout);
}

std::string Summary::answer_lines() const {
  return fmt::format(
      "Job           {} ranks on {} machines, {} groups, halo windows of {:.1f} MiB\n"
      "{}",
      full_size_, placement_.machines(), placement_.groups(),
      static_cast<double>(window_bytes_) / (1 << 20), answer_.lines());
}

std::string Summary::speed_lines() const {
  return fmt::format(
      "Goodput       {:.1f} steps a second counted towards the answer, in the first {:.1f} s\n"
      "Operations    {:.0f} a second over {:.1f} s; {:.0f} in the median tick, {:.0f} in the "
      "worst\n"
      "Strips        {:.1f} per epoch, {} to {} bytes (mean {:.0f}), {:.0f}% across machines\n"
      "Epochs        median {:.3f} ms, slowest 1% {:.3f} ms\n"
      "Longest wait  {:.2f} s between two steps of a running rank, {:.2f} s in an epoch, {:.2f} s "
      "for a new window\n"
      "End           {:.2f} s from the first idle group to the last step, {:.2f} s more to "
      "gather\n",
      goodput_, busy_seconds_, static_cast<double>(total_.operations) / work_seconds_,
      work_seconds_, tick_rates_[tick_rates_.size() / 2], tick_rates_.front(),
      ratio(total_.operations, total_.epochs), extremes_.smallest_strip, extremes_.largest_strip,
      ratio(total_.bytes, total_.operations), 100 * ratio(total_.crossing, total_.operations),
      1e3 * total_.latencies.quantile(0.5), 1e3 * total_.latencies.quantile(0.99),
      extremes_.longest_stall, extremes_.longest.epoch, extremes_.longest.creation,
      std::max(work_seconds_ - busy_seconds_, 0.0), measured_.gathered_at - work_seconds_);
}

std::string Summary::fault_lines() const {
  std::string lines =
      lost_.empty() ? "Lost ranks    none" : fmt::format("Lost ranks    {}", fmt::join(lost_, " "));
  if (logbooks_lost_ > 0)
    lines += fmt::format(" (the operations of {} are not counted)", logbooks_lost_);
  lines += '\n';
  for (const Event& event : events_)
    lines += fmt::format("{:10.2f} s  {}\n", event.time, events::describe(event));
  return lines;
}

std::string Summary::timeline() const {
  std::string text =
      "second,operations_per_second,median_ms,slowest_1_percent_ms,dropped,reclaimed\n";
  for (int tick = 0; const Row& row : measured_.rows) {
    const auto count = [&](Event::Kind kind) {
      return std::ranges::count_if(events_, [&](const Event& event) {
        return event.kind == kind && static_cast<int>(event.time / options_.tick) == tick;
      });
    };
    text += fmt::format("{:g},{:.0f},{:.3f},{:.3f},{},{}\n", tick * options_.tick,
                        static_cast<double>(row.operations) / options_.tick,
                        1e3 * row.latencies.quantile(0.5), 1e3 * row.latencies.quantile(0.99),
                        count(Event::kDropped), count(Event::kReclaimed));
    ++tick;
  }
  return text;
}

std::string Summary::json() const {
  std::vector<std::string> happened;
  for (const Event& event : events_) happened.push_back(events::describe(event));
  const nlohmann::ordered_json object = {
      {"answer", fmt::format("{:016x}", answer_.digest)},
      {"right", answer_.is_right()},
      {"members", answer_.members},
      {"members_computed", extremes_.members_computed},
      {"highest_surge_m", std::ranges::max(answer_.highest_peak)},
      {"volume_drift", answer_.volume_drift},
      {"start_time", date() - now()},
      {"seconds", work_seconds_},
      {"busy_seconds", busy_seconds_},
      {"goodput_steps_per_second", goodput_},
      {"operations_per_second", static_cast<double>(total_.operations) / work_seconds_},
      {"median_tick_operations_per_second", tick_rates_[tick_rates_.size() / 2]},
      {"worst_tick_operations_per_second", tick_rates_.front()},
      {"operations_per_epoch", ratio(total_.operations, total_.epochs)},
      {"smallest_bytes", extremes_.smallest_strip},
      {"largest_bytes", extremes_.largest_strip},
      {"crossing_share", ratio(total_.crossing, total_.operations)},
      {"median_us", 1e6 * total_.latencies.quantile(0.5)},
      {"p99_us", 1e6 * total_.latencies.quantile(0.99)},
      {"worst_rank_share", worst_rank_share_},
      {"longest_stall_seconds", extremes_.longest_stall},
      {"longest_epoch_seconds", extremes_.longest.epoch},
      {"longest_window_creation_seconds", extremes_.longest.creation},
      {"tail_seconds", std::max(work_seconds_ - busy_seconds_, 0.0)},
      {"gathering_seconds", measured_.gathered_at - work_seconds_},
      {"lost_ranks", lost_},
      {"dropped_survivors", dropped_survivors_},
      {"events", happened}};
  return object.dump(1) + '\n';
}

bool Summary::write_files() const {
  return ensemble::write_files(options_.output, {{"summary.json", json()},
                                                 {"timeline.csv", timeline()},
                                                 {"coast.csv", answer_.coast_csv()},
                                                 {"surge.csv", answer_.surge_csv()}});
}

}  // namespace ensemble
