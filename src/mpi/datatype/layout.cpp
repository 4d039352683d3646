// Builds layouts, merging blocks into as few runs as their order allows.
#include "mpi/datatype/layout.hpp"

namespace tidelock::mpi {
namespace {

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

void append_runs(std::vector<Run>& runs, const Layout& layout, std::int64_t shift) {
  for (std::int64_t repeat = 0; repeat < layout.repeats; ++repeat) {
    for (Run run : layout.runs) {
      run.offset += shift + repeat * layout.period;
      if (runs.empty() || !absorb(runs.back(), run)) runs.push_back(run);
    }
  }
}

// The same bytes with no repeats.
Layout spelled_out(const Layout& layout) {
  if (layout.repeats == 1) return layout;
  Layout result;
  // Fails at once, rather than after filling the machine's memory, if there are far too many.
  result.runs.reserve(layout.runs.size() * static_cast<std::size_t>(layout.repeats));
  append_runs(result.runs, layout, 0);
  return result;
}

}  // namespace

Layout Layout::repeated(std::int64_t count, std::int64_t stride) const {
  if (count == 0 || runs.empty()) return {};
  if (count == 1) return *this;
  if (single_run()) {
    if (const auto run = fold(runs[0], count, stride)) return {{*run}};
  }
  if (repeats > 1 && stride == repeats * period) return {runs, repeats * count, period};
  return {spelled_out(*this).runs, count, stride};
}

void Layout::append(const Layout& other, std::int64_t shift) {
  if (other.runs.empty()) return;
  if (runs.empty()) {
    *this = other;
    for (Run& run : runs) run.offset += shift;
    return;
  }
  if (repeats > 1) *this = spelled_out(*this);
  append_runs(runs, other, shift);
}

}  // namespace tidelock::mpi
