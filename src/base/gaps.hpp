// Which ids have been erased, in one entry for each run of them.
#pragma once

#include <map>
#include <vector>

#include "base/sparse_table.hpp"

namespace tidelock {

class Gaps {
 public:
  // None of them may be erased already.
  Erasure add(std::uint32_t first, std::uint32_t end) {
    Erasure erased{first, end, first, end};
    if (first == end) return erased;
    if (const auto before = first_by_end_.extract(first)) erased.gap_first = before.mapped();
    auto after = first_by_end_.upper_bound(end);
    if (after == first_by_end_.end() || after->second != end)
      after = first_by_end_.try_emplace(after, end);
    after->second = erased.gap_first;
    erased.gap_end = after->first;
    return erased;
  }

  // Those from `first` to `end` that are in no gap.
  std::vector<std::uint32_t> rest(std::uint32_t first, std::uint32_t end) const {
    std::vector<std::uint32_t> ids;
    for (auto gap = first_by_end_.upper_bound(first); first < end; first = gap++->first) {
      const bool is_last = gap == first_by_end_.end();
      while (first < (is_last ? end : std::min(end, gap->second))) ids.push_back(first++);
      if (is_last) break;
    }
    return ids;
  }

 private:
  std::map<std::uint32_t, std::uint32_t> first_by_end_;
};

}  // namespace tidelock
