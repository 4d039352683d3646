// The ensemble's answer, and the checks on it.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "model/tile.hpp"

namespace ensemble {

struct Answer {
  static constexpr double kVolumeTolerance = 1e-10;

  Answer(const Coast& coast, std::uint64_t seed, const std::vector<Result>& results, int checks);
  bool is_right() const { return serial_matches == serial_runs && volume_drift < kVolumeTolerance; }
  std::string lines() const;  // for the summary
  std::string coast_csv() const;
  std::string surge_csv() const;

  int members;
  std::uint64_t digest = 0;                  // of every result, in the members' order
  std::vector<std::uint64_t> first_digests;  // of the first member, the first 2, 4, 8 and so on
  std::array<double, kGauges> mean_peak{};
  std::array<double, kGauges> highest_peak{};
  int worst_member = 0;
  double volume_drift = 0;  // the largest of any member, as a share of all the water
  int serial_runs = 0;
  int serial_matches = 0;
  std::vector<std::vector<double>> surge_map;  // the worst member's peaks by rows; -1 on land
};

}  // namespace ensemble
