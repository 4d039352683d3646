// Where a datatype's bytes lie, in type-map order.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "data/run.hpp"

namespace tidelock::mpi {

// `repeats` copies of `runs`, each `period` bytes after the one before. So a vector of anything
// takes no memory for each block. No run is empty, and none has blocks that touch end to start.
// Where the runs would be too many, it has `parts` in their place. One without parts is a leaf.
struct Layout {
  std::vector<Run> runs;
  std::int64_t repeats = 1;
  std::int64_t period = 0;
  std::vector<Layout> parts{};
  std::int64_t leaves_before = 0;  // of a part: in the earlier parts of the same copy

  struct Leaf {
    const Layout* layout;
    std::int64_t shift;  // what the repeats around it add to its offsets
  };

  bool empty() const { return runs.empty() && parts.empty(); }
  bool single_run() const { return runs.size() == 1 && repeats == 1; }

  // `count` copies of this layout, each `stride` bytes after the one before.
  Layout repeated(std::int64_t count, std::int64_t stride) const;
  // Adds `other`, moved by `shift` bytes, at the end.
  void append(Layout other, std::int64_t shift);

  // Counts on through further copies of the whole layout, which are `stride` bytes apart.
  Leaf leaf(std::int64_t number, std::int64_t stride) const {
    return parts.empty() ? Leaf{this, number * stride} : leaf_in_parts(number, stride);
  }

 private:
  Leaf leaf_in_parts(std::int64_t number, std::int64_t stride) const;
};

// `count` copies of `run`, `stride` bytes apart, as one run, if there is such a run.
inline std::optional<Run> fold(const Run& run, std::int64_t count, std::int64_t stride) {
  if (count == 1) return run;
  if (run.count == 1) {
    if (stride == run.length) return Run{run.offset, run.length * count};
    return Run{run.offset, run.length, count, stride};
  }
  if (stride != run.count * run.stride) return std::nullopt;
  return Run{run.offset, run.length, run.count * count, run.stride};
}

}  // namespace tidelock::mpi
