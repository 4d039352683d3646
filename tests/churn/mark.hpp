// What a rank's array holds depends on all of these, so a mix of two saves shows.
#pragma once

#include <cstddef>
#include <cstdint>

namespace test {

struct Mark {
  long long writer = 0, task = 0, step = 0, rank = 0;
  double sum = 0;

  // A third of the array compresses.
  uint64_t word(size_t index) const {
    const uint64_t place = index / 4096 % 3 == 0 ? 0 : index;
    const uint64_t seed = (((writer * 1009 + task) * 1013 + step) * 67 + rank) + (place << 40);
    return (seed ^ (seed >> 29)) * 0xbf58476d1ce4e5b9;
  }
};

}  // namespace test
