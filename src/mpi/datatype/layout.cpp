// Builds layouts, merging blocks into as few runs as their order allows.
#include "mpi/datatype/layout.hpp"

#include <algorithm>
#include <utility>

namespace tidelock::mpi {
namespace {

// Repeats are spelled out only if that adds no more runs than this.
constexpr std::int64_t kMostAddedRuns = 256;

// Makes `last` cover `next` too, if one run can.
bool absorb(Run& last, const Run& next) {
  if (last.count == 1 && next.count == 1 && last.offset + last.length == next.offset) {
    last.length += next.length;
    return true;
  }
  if (last.length != next.length) return false;
  const std::int64_t step = next.offset - (last.offset + (last.count - 1) * last.stride);
  if ((last.count > 1 && step != last.stride) || (next.count > 1 && step != next.stride)) {
    return false;
  }
  last.count += next.count;
  last.stride = step;
  return true;
}

// Of a leaf.
void append_runs(std::vector<Run>& runs, const Layout& layout, std::int64_t shift) {
  for (std::int64_t repeat = 0; repeat < layout.repeats; ++repeat) {
    const std::int64_t start = shift + repeat * layout.period;
    for (Run run : layout.runs) {
      run.offset += start;
      if (runs.empty() || !absorb(runs.back(), run)) runs.push_back(run);
    }
  }
}

bool is_short_leaf(const Layout& layout) {
  return layout.parts.empty() && (layout.repeats - 1) * std::ssize(layout.runs) <= kMostAddedRuns;
}

std::int64_t leaves_in(const Layout& layout) {
  if (layout.parts.empty()) return 1;
  return layout.repeats * (layout.parts.back().leaves_before + leaves_in(layout.parts.back()));
}

void move_by(Layout& layout, std::int64_t shift) {
  for (Run& run : layout.runs) run.offset += shift;
  for (Layout& part : layout.parts) move_by(part, shift);
}

void add_part(Layout& whole, Layout part) {
  part.leaves_before = whole.parts.empty() ? 0 : leaves_in(whole);
  whole.parts.push_back(std::move(part));
}

Layout with_one_part(Layout part) {
  Layout whole;
  add_part(whole, std::move(part));
  return whole;
}

Layout without_repeats(Layout layout) {
  if (layout.repeats == 1) return layout;
  if (!is_short_leaf(layout)) return with_one_part(std::move(layout));
  Layout result;
  append_runs(result.runs, layout, 0);
  return result;
}

}  // namespace

Layout Layout::repeated(std::int64_t count, std::int64_t stride) const {
  if (count == 0 || empty()) return {};
  if (count == 1) return *this;
  if (single_run()) {
    if (const auto run = fold(runs[0], count, stride)) return {{*run}};
  }
  if (repeats > 1 && stride == repeats * period) return {runs, repeats * count, period, parts};
  Layout result = without_repeats(*this);
  result.repeats = count;
  result.period = stride;
  return result;
}

void Layout::append(Layout other, std::int64_t shift) {
  if (other.empty()) return;
  move_by(other, shift);
  if (empty()) {
    *this = std::move(other);
    return;
  }
  *this = without_repeats(std::move(*this));
  Layout& last = parts.empty() ? *this : parts.back();
  if (last.parts.empty() && last.repeats == 1 && is_short_leaf(other)) {
    return append_runs(last.runs, other, 0);
  }
  if (parts.empty()) *this = with_one_part(std::move(*this));
  other = without_repeats(std::move(other));
  if (other.parts.empty()) return add_part(*this, std::move(other));
  for (Layout& part : other.parts) add_part(*this, std::move(part));
}

Layout::Leaf Layout::leaf_in_parts(std::int64_t number, std::int64_t stride) const {
  const std::int64_t in_one = leaves_in(*this) / repeats;
  const std::int64_t copy = number / in_one;
  const std::int64_t within = number % in_one;
  const Layout& part = std::ranges::upper_bound(parts, within, {}, &Layout::leaves_before)[-1];
  Leaf found = part.leaf(within - part.leaves_before, 0);
  found.shift += copy / repeats * stride + copy % repeats * period;
  return found;
}

}  // namespace tidelock::mpi
