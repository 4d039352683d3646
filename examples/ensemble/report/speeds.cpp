// A member's steps are spread evenly between the marks of its progress.
#include "report/speeds.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace ensemble {
namespace {

constexpr double kMostTicks = 100000;  // whatever comes later goes into the last

// Those of this job.
double steps_by(const Outcome& member, int steps, double date) {
  if (date <= member.figures.first_date) return 0;
  return std::max(member.progress.share_done_at(date) * steps - member.figures.first_step, 0.0);
}

template <class T>
T median_by(std::vector<T> all, auto key) {
  const auto middle = all.begin() + std::ssize(all) / 2;
  std::ranges::nth_element(all, middle, {}, key);
  return *middle;
}

float median_of(const std::vector<Outcome>& members, float Figures::*figure) {
  const auto key = [&](const Outcome& member) { return member.figures.*figure; };
  return key(median_by(members, key));
}

double worst_share_of(const std::vector<Outcome>& members, const Figures& total, int groups) {
  std::map<int, std::int64_t> by_group;
  for (const Outcome& each : members) by_group[each.figures.first_rank] += each.figures.operations;
  if (std::ssize(by_group) < groups || total.operations == 0) return 0;
  std::int64_t least = total.operations;
  for (const auto& [group, operations] : by_group) least = std::min(least, operations);
  return static_cast<double>(least * groups) / static_cast<double>(total.operations);
}

}  // namespace

Speeds::Speeds(const std::vector<Outcome>& outcomes, const Options& options) {
  const int steps = options.steps;
  const double tick_seconds = options.tick;
  std::vector<Outcome> ours;
  std::ranges::copy_if(outcomes, std::back_inserter(ours), [&](const Outcome& member) {
    return member.figures.job == this_job() && member.figures.first_step < steps;
  });
  members = static_cast<int>(ours.size());
  if (ours.empty()) return;

  // Members are drawn in rising order, so whoever finishes after the last draw finds none left.
  const double last_draw = ours.back().figures.first_date;
  double first_idle = ours.back().progress.times.back();
  double end = first_idle;
  start_date = last_draw;
  for (const auto& [result, progress, figures] : ours) {
    start_date = std::min(start_date, figures.first_date);
    end = std::max(end, progress.times.back());
    if (progress.times.back() > last_draw) first_idle = std::min(first_idle, progress.times.back());
    total.add(figures);
    total.resumes += figures.resumes;
  }
  total.median_epoch = median_of(ours, &Figures::median_epoch);
  total.slow_epoch = median_of(ours, &Figures::slow_epoch);
  worst_share = worst_share_of(ours, total, options.job_ranks / options.group);
  seconds = std::max(end - start_date, 1e-6);
  busy_seconds = std::max(first_idle - start_date, 1e-6);
  operations_per_second = static_cast<double>(total.operations) / seconds;

  const auto tick_of = [&](double date) {
    const double tick = std::min(date - start_date, seconds) / tick_seconds;
    return static_cast<int>(std::clamp(tick, 0.0, kMostTicks));
  };
  timeline.resize(tick_of(end) + 1);
  for (const Outcome& member : ours) {
    const Figures& figures = member.figures;
    goodput += steps_by(member, steps, first_idle) / busy_seconds;
    const double per_step = static_cast<double>(figures.operations) / (steps - figures.first_step);
    const int last = tick_of(member.progress.times.back());
    double done = 0;
    for (int tick = tick_of(figures.first_date); tick <= last; ++tick) {
      const double until = tick == last ? end : start_date + (tick + 1) * tick_seconds;
      const double before = std::exchange(done, steps_by(member, steps, until));
      timeline[tick].steps_per_second += (done - before) / tick_seconds;
      timeline[tick].operations_per_second += (done - before) / tick_seconds * per_step;
    }
    timeline[tick_of(figures.resume_date)].resumes += figures.resumes;
    timeline[tick_of(figures.reclaim_date)].reclaims += figures.reclaims;
  }

  std::vector<Tick> busy(timeline.begin(), timeline.begin() + tick_of(first_idle));
  if (busy.empty()) busy = {{goodput, operations_per_second}};
  median_tick = median_by(busy, &Tick::steps_per_second);
  worst_tick = std::ranges::min(busy, {}, &Tick::steps_per_second);
}

}  // namespace ensemble
