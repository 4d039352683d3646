// The printed summary, summary.json and timeline.csv.
#include "report/report.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/clock.hpp"
#include "common/files.hpp"
#include "faults.hpp"
#include "model/answer.hpp"
#include "report/speeds.hpp"

namespace ensemble {
namespace {

double ratio(std::int64_t part, std::int64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<std::int64_t>(whole, 1));
}

// With --seconds, the answer ends before the first member that was passed over.
std::vector<Outcome> read_outcomes(const Options& options) {
  std::vector<Outcome> outcomes;
  for (int member = 0; member < options.members; ++member) {
    Outcome outcome;
    int is_done = 0;
    MPIX_Queue_result(options.queue.c_str(), member, &outcome, &is_done);
    if (outcome.is_passed_over()) break;
    outcomes.push_back(outcome);
  }
  return outcomes;
}

int smallest_strip(const Figures& total) {
  return std::min(total.smallest_strip, total.largest_strip);  // 0 if there were none
}

std::string lines_of(const Speeds& speeds) {
  const Figures& total = speeds.total;
  if (speeds.members == 0) return "Goodput       none: earlier jobs had computed every member\n";
  return fmt::format(
      "Goodput       {:.1f} steps a second counted towards the answer, in the first {:.1f} s\n"
      "Operations    {:.0f} a second over {:.1f} s; {:.0f} in the median tick, {:.0f} in the "
      "worst\n"
      "Strips        {:.1f} per epoch, {} to {} bytes (mean {:.0f}), {:.0f}% across machines\n"
      "Epochs        median {:.3f} ms, slowest 1% {:.3f} ms, in the median member\n"
      "Longest wait  {:.2f} s between two steps of an attempt, {:.2f} s in an epoch\n"
      "Recovery      {} resumed from a checkpoint, {} reclaimed locks repaired\n",
      speeds.goodput, speeds.busy_seconds, speeds.operations_per_second, speeds.seconds,
      speeds.median_tick.operations_per_second, speeds.worst_tick.operations_per_second,
      ratio(total.operations, total.epochs), smallest_strip(total), total.largest_strip,
      ratio(total.bytes, total.operations), 100 * ratio(total.crossing, total.operations),
      1e3 * total.median_epoch, 1e3 * total.slow_epoch, total.longest_stall, total.longest_epoch,
      total.resumes, total.reclaims);
}

std::string timeline_of(const Speeds& speeds, double tick_seconds) {
  std::string text = "second,steps_per_second,operations_per_second,resumed,reclaimed\n";
  for (int index = 0; const Speeds::Tick& tick : speeds.timeline) {
    text += fmt::format("{:g},{:.1f},{:.0f},{},{}\n", index++ * tick_seconds, tick.steps_per_second,
                        tick.operations_per_second, tick.resumes, tick.reclaims);
  }
  return text;
}

std::string json_of(const Answer& answer, int steps, const Speeds& speeds, double gathered) {
  nlohmann::ordered_json first_answers = nlohmann::ordered_json::object();
  for (int doublings = 0; const std::uint64_t digest : answer.first_digests)
    first_answers[std::to_string(1 << doublings++)] = fmt::format("{:016x}", digest);
  const Figures& total = speeds.total;
  const nlohmann::ordered_json object = {
      {"answer", fmt::format("{:016x}", answer.digest)},
      {"answers_of_first_members", first_answers},
      {"right", answer.is_right()},
      {"members", answer.members},
      {"steps", steps},
      {"members_computed", speeds.members},
      {"highest_surge_m", std::ranges::max(answer.highest_peak)},
      {"volume_drift", answer.volume_drift},
      {"start_time", speeds.members > 0 ? speeds.start_date : gathered},
      {"seconds", speeds.seconds},
      {"busy_seconds", speeds.busy_seconds},
      {"goodput_steps_per_second", speeds.goodput},
      {"median_tick_steps_per_second", speeds.median_tick.steps_per_second},
      {"worst_tick_steps_per_second", speeds.worst_tick.steps_per_second},
      {"operations_per_second", speeds.operations_per_second},
      {"median_tick_operations_per_second", speeds.median_tick.operations_per_second},
      {"worst_tick_operations_per_second", speeds.worst_tick.operations_per_second},
      {"operations_per_epoch", ratio(total.operations, total.epochs)},
      {"smallest_bytes", smallest_strip(total)},
      {"largest_bytes", total.largest_strip},
      {"crossing_share", ratio(total.crossing, total.operations)},
      {"median_us", 1e6 * total.median_epoch},
      {"p99_us", 1e6 * total.slow_epoch},
      {"worst_rank_share", speeds.worst_share},
      {"longest_stall_seconds", total.longest_stall},
      {"longest_epoch_seconds", total.longest_epoch},
      {"tail_seconds", speeds.seconds - speeds.busy_seconds},
      {"gathering_seconds", speeds.members > 0 ? gathered - speeds.start_date - speeds.seconds : 0},
      {"resumes", total.resumes},
      {"reclaims", total.reclaims}};
  return object.dump(1) + '\n';
}

}  // namespace

bool report(const Options& options, const Coast& coast) {
  const std::vector<Outcome> outcomes = read_outcomes(options);
  const double gathered = date();
  std::vector<Result> results(outcomes.size());
  std::ranges::transform(outcomes, results.begin(), &Outcome::result);
  const Answer answer(coast, options.seed, results, options.check);
  const Speeds speeds(outcomes, options);
  faults::at(faults::kReport);
  fmt::print("\nJob           {} ranks, in groups of {}\n{}{}", options.job_ranks, options.group,
             answer.lines(), lines_of(speeds));
  std::fflush(stdout);
  const bool is_written =
      options.output.empty() ||
      write_files(options.output,
                  {{"summary.json", json_of(answer, options.steps, speeds, gathered)},
                   {"timeline.csv", timeline_of(speeds, options.tick)},
                   {"coast.csv", answer.coast_csv()},
                   {"surge.csv", answer.surge_csv()}});
  return is_written && answer.is_right();
}

}  // namespace ensemble
