// The ranges of one report, kept as they were sent: evenly spaced ones share a description.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/rma.hpp"

namespace tidelock::wire {

class RangeList {
 public:
  // Takes what follows the head of a Report record.
  void append(Bytes body) {
    while (const auto ranges = take<Ranges>(body)) {
      packed_.push_back(*ranges);
      size_ += ranges->run.count;
    }
  }

  std::int64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const std::vector<Ranges>& packed() const { return packed_; }

  // Calls visit(index, range) for the first `most` ranges.
  template <class Visit>
  void visit(std::int64_t most, Visit visit) const {
    std::int64_t index = 0;
    for (const auto& [run, flags] : packed_) {
      if (index == most) return;
      const std::int64_t count = std::min(run.count, most - index);
      for (std::int64_t i = 0; i < count; ++i) {
        visit(index++, Range{run.offset + i * run.stride, run.length, flags});
      }
    }
  }

 private:
  std::vector<Ranges> packed_;
  std::int64_t size_ = 0;
};

}  // namespace tidelock::wire
