// Adds the members up in a fixed order, and computes some again on one tile, without MPI.
#include "model/answer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace ensemble {
namespace {

Tile run_serially(const Coast& coast, std::uint64_t seed, int member) {
  Tile tile(coast, Storm(coast, seed, member), Tiling(1), 0);
  for (int step = 0; step < coast.steps; ++step) tile.advance(step);
  return tile;
}

double water_at_rest(const Coast& coast) {
  double water = 0;
  for (int y = 0; y < coast.height; ++y) {
    for (int x = 0; x < coast.width; ++x) water += coast.depth(x, y);
  }
  return water;
}

std::vector<std::vector<double>> map_of(const Coast& coast, const Tile& tile) {
  std::vector<std::vector<double>> map(coast.height);
  for (int y = 0; y < coast.height; ++y) {
    for (int x = 0; x < coast.width; ++x)
      map[y].push_back(coast.depth(x, y) > 0 ? tile.peak(x, y) : -1);
  }
  return map;
}

}  // namespace

Answer::Answer(const Coast& coast, std::uint64_t seed, const std::vector<Result>& results,
               int checks)
    : members(static_cast<int>(results.size())), serial_runs(std::min(checks, members)) {
  const double water = water_at_rest(coast);
  for (int member = 0; member < members; ++member) {
    const Result& result = results[member];
    digest = mix(digest ^ result.checksum);
    for (int gauge = 0; gauge < kGauges; ++gauge) {
      digest = mix(digest ^ std::bit_cast<std::uint32_t>(result.peak[gauge]));
      mean_peak[gauge] += double{result.peak[gauge]} / members;
      highest_peak[gauge] = std::max<double>(highest_peak[gauge], result.peak[gauge]);
    }
    if (std::has_single_bit(member + 1U)) first_digests.push_back(digest);
    const double drift = std::abs(static_cast<double>(result.volume)) * Result::kVolumeUnit / water;
    volume_drift = std::max(volume_drift, drift);
    if (std::ranges::max(result.peak) > std::ranges::max(results[worst_member].peak))
      worst_member = member;
  }
  for (int run = 0; run < serial_runs; ++run) {
    const int member = (worst_member + run) % members;
    const Tile tile = run_serially(coast, seed, member);
    serial_matches += tile.result() == results[member];
    if (run == 0) surge_map = map_of(coast, tile);
  }
}

std::string Answer::lines() const {
  return fmt::format(
      "Answer        {:016x}, from {} members, each counted once\n"
      "Surge         {:.2f} m at worst (member {}), {:.2f} m in the ensemble mean\n"
      "Checks        {}: {} of {} serial runs give the same bits; volume drifts by {:.0e}\n",
      digest, members, std::ranges::max(highest_peak), worst_member, std::ranges::max(mean_peak),
      is_right() ? "passed" : "FAILED", serial_matches, serial_runs, volume_drift);
}

std::string Answer::coast_csv() const {
  std::string text = "gauge,mean_peak_m,highest_peak_m\n";
  for (int gauge = 0; gauge < kGauges; ++gauge)
    text += fmt::format("{},{:.4f},{:.4f}\n", gauge, mean_peak[gauge], highest_peak[gauge]);
  return text;
}

std::string Answer::surge_csv() const {
  std::string text;
  for (const auto& row : surge_map) text += fmt::format("{:.3f}\n", fmt::join(row, ","));
  return text;
}

}  // namespace ensemble
