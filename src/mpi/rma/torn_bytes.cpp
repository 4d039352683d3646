#include "mpi/rma/torn_bytes.hpp"

#include "mpi/rma/queries.hpp"

namespace tidelock::mpi::rma {

// A window that cannot answer fails the epoch as well.
std::vector<TornBytes::Range> TornBytes::ask_ranges(Access& own) try {
  std::vector<Range> ranges;
  for (const CountedReport& report : ask_reports(own)) {
    if (report.is_spoiled) continue;
    report.ranges.visit(report.ranges.size(), [&](std::int64_t, const wire::Range& range) {
      if (range.flags == 0) ranges.push_back({report.id, range.offset, range.length});
    });
  }
  return ranges;
} catch (const Error&) {
  return {};
}

void TornBytes::copy(Access& own, const void* base) {
  const wire::ReportId newest = own.gate->user().newest_report();
  if (std::exchange(newest_, newest) != newest) ranges_ = ask_ranges(own);
  copies_.clear();
  for (Range& range : ranges_) {
    range.copy = copies_.size();
    const std::byte* bytes = byte_at(base, range.offset);
    copies_.insert(copies_.end(), bytes, bytes + range.length);
  }
}

// An operation that changed bytes has flagged them by the time that the target answers.
void TornBytes::mark_changed(Access& own, const void* base) {
  const std::vector<std::byte> before = std::exchange(copies_, {});
  if (before.empty() || own.gate->user().newest_report() == 0) return;
  std::vector<std::byte> after;
  for (const Range& range : ranges_) {
    const std::byte* bytes = byte_at(base, range.offset);
    after.insert(after.end(), bytes, bytes + range.length);
  }
  if (after == before) return;
  const std::vector<Range> old = std::exchange(ranges_, {});
  newest_ = 0;
  wire::ReportId marked = 0;
  const auto key = [](const Range& range) { return std::pair(range.report, range.offset); };
  for (const Range& range : ask_ranges(own)) {
    const auto next = std::ranges::upper_bound(old, key(range), {}, key);
    if (next == old.begin() || range.report == marked) continue;
    const Range& whole = *std::prev(next);
    const std::int64_t into = range.offset - whole.offset;
    if (whole.report != range.report || into + range.length > whole.length) continue;
    if (std::memcmp(&before[whole.copy + into], &after[whole.copy + into], range.length) != 0) {
      spoil_report(own, marked = range.report);
    }
  }
}

}  // namespace tidelock::mpi::rma
