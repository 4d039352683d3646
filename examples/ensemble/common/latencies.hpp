// A histogram of the times that epochs took.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace ensemble {

struct Latencies {
  static constexpr int kBucketsPerDoubling = 4;
  static constexpr int kBuckets = 24 * kBucketsPerDoubling;

  void count(double seconds) {
    const double bucket = std::log2(std::max(seconds * 1e6, 1.0)) * kBucketsPerDoubling;
    ++counts[std::min(static_cast<int>(bucket), kBuckets - 1)];
  }
  void add(const Latencies& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  }
  // In seconds, to within 10%.
  double quantile(double fraction) const {
    double remaining = fraction * static_cast<double>(std::reduce(counts.begin(), counts.end()));
    for (int bucket = 0; remaining > 0; ++bucket) {
      remaining -= static_cast<double>(counts[bucket]);
      if (remaining <= 0) return 1e-6 * std::exp2((bucket + 0.5) / kBucketsPerDoubling);
    }
    return 0;
  }

  std::array<std::int64_t, kBuckets> counts{};
};

}  // namespace ensemble
