// Counts a rank's strips, times its epochs, and adds up those of a group.
#include "report/figures.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "common/clock.hpp"

namespace ensemble {
namespace {

std::string_view name_of([[maybe_unused]] int cause) {
#ifdef TIDELOCK
  if (cause == MPIX_RECLAIM_FAILED) return "failed";
  if (cause == MPIX_RECLAIM_PAUSED) return "paused";
  if (cause == MPIX_RECLAIM_UNREACHABLE) return "unreachable";
#endif
  return "held too long";
}

}  // namespace

std::uint64_t this_job() {
  const char* id = std::getenv("TIDELOCK_JOB_ID");
  return std::hash<std::string_view>()(id != nullptr ? id : "") | 1;
}

void Figures::count_reclaim(int target, int origin, int cause, MPI_Aint erased_bytes) {
  ++reclaims;
  reclaim_date = date();
  fmt::print(stderr,
             "a group reclaimed its rank {}'s halo lock from rank {} ({}); erased {} bytes\n",
             target, origin, name_of(cause), erased_bytes);
}

void Figures::add(const Figures& other) {
  operations += other.operations;
  crossing += other.crossing;
  bytes += other.bytes;
  epochs += other.epochs;
  reclaims += other.reclaims;
  reclaim_date = std::max(reclaim_date, other.reclaim_date);
  smallest_strip = std::min(smallest_strip, other.smallest_strip);
  largest_strip = std::max(largest_strip, other.largest_strip);
  longest_epoch = std::max(longest_epoch, other.longest_epoch);
  longest_stall = std::max(longest_stall, other.longest_stall);
}

void Tally::begin(int step, int job_rank) {
  if (figures.job != this_job()) {
    figures = {.job = this_job(), .first_date = date(), .first_step = step};
    latencies = {};
  }
  figures.first_rank = job_rank;
  if (step == 0) {
    progress.times.front() = figures.first_date;
  } else {
    ++figures.resumes;
    figures.resume_date = date();
  }
}

void Tally::count_epoch(std::span<const std::vector<double>> strips, bool crosses, double seconds) {
  for (const std::vector<double>& strip : strips) {
    const auto bytes = static_cast<std::int32_t>(strip.size() * sizeof(double));
    ++figures.operations;
    figures.crossing += crosses;
    figures.bytes += bytes;
    figures.smallest_strip = std::min(figures.smallest_strip, bytes);
    figures.largest_strip = std::max(figures.largest_strip, bytes);
  }
  ++figures.epochs;
  figures.longest_epoch = std::max(figures.longest_epoch, static_cast<float>(seconds));
  latencies.count(seconds);
}

void Tally::count_step(int step, int steps, double seconds) {
  progress.note(step, steps, date());
  figures.longest_stall = std::max(figures.longest_stall, static_cast<float>(seconds));
}

Outcome Tally::combine(MPI_Comm group, const Result& result) const {
  struct Part {
    Result result;
    Figures figures;
    Latencies latencies;
  };
  Part sum{result, figures, latencies};
  std::vector<Part> parts(rank_in(group) == 0 ? size_of(group) : 0);
  MPI_Gather(&sum, sizeof sum, MPI_BYTE, parts.data(), sizeof sum, MPI_BYTE, 0, group);
  for (std::size_t rank = 1; rank < parts.size(); ++rank) {
    sum.result.add(parts[rank].result);
    sum.figures.add(parts[rank].figures);
    sum.latencies.add(parts[rank].latencies);
  }
  sum.figures.median_epoch = static_cast<float>(sum.latencies.quantile(0.5));
  sum.figures.slow_epoch = static_cast<float>(sum.latencies.quantile(0.99));
  return {sum.result, progress, sum.figures};
}

}  // namespace ensemble
