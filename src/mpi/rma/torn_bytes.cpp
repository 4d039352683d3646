#include "mpi/rma/torn_bytes.hpp"

#include "mpi/rma/queries.hpp"

namespace tidelock::mpi::rma {

// A window that cannot answer fails the epoch as well.
std::vector<TornBytes::Range> TornBytes::ask_ranges(Access& own) try {
  std::vector<Range> ranges;
  std::int64_t bytes = 0;
  for (const CountedReport& report : ask_reports(own)) {
    if (report.is_spoiled) continue;
    report.ranges.visit(report.ranges.size(), [&](std::int64_t, const wire::Range& range) {
      if (range.flags != 0 || bytes == kMostBytes) return;
      const std::int64_t length = std::min<std::int64_t>(range.length, kMostBytes - bytes);
      ranges.push_back({report.id, range.offset, length, static_cast<std::size_t>(bytes)});
      bytes += length;
    });
  }
  return ranges;
} catch (const Error&) {
  return {};
}

void TornBytes::copy(Access& own, const void* base) try {
  copies_.clear();
  const wire::ReportId newest = own.gate->user().newest_report();
  if (newest_ != newest) ranges_ = ask_ranges(own);
  newest_ = newest;
  if (ranges_.empty()) return;
  copies_.reserve(ranges_.back().copy + ranges_.back().length);
  for (const Range& range : ranges_) {
    const std::byte* bytes = byte_at(base, range.offset);
    copies_.insert(copies_.end(), bytes, bytes + range.length);
  }
} catch (const std::bad_alloc&) {
  newest_ = 0;
}

// An operation that changed bytes has flagged them by the time that the target answers, so the
// bytes are looked at first.
void TornBytes::compare(Access& own, const void* base) try {
  std::vector<std::byte> changes = std::exchange(copies_, {});
  if (changes.empty() || own.gate->user().newest_report() == 0) return;
  const auto is_same = [&](const Range& range) {
    return std::memcmp(&changes[range.copy], byte_at(base, range.offset), range.length) == 0;
  };
  if (std::ranges::all_of(ranges_, is_same)) return;
  for (const Range& range : ranges_) {
    std::byte* copy = &changes[range.copy];
    std::transform(copy, copy + range.length, byte_at(base, range.offset), copy, std::bit_xor());
  }
  const std::vector<Range> old = std::exchange(ranges_, {});
  newest_ = 0;
  wire::ReportId marked = 0;
  const auto key = [](const Range& range) { return std::pair(range.report, range.offset); };
  for (const Range& range : ask_ranges(own)) {
    const auto next = std::ranges::upper_bound(old, key(range), {}, key);
    if (next == old.begin() || range.report == marked) continue;
    const Range& whole = *std::prev(next);
    const std::int64_t into = range.offset - whole.offset;
    if (whole.report != range.report || into >= whole.length) continue;
    const std::byte* first = &changes[whole.copy + into];
    if (std::any_of(first, first + std::min(range.length, whole.length - into),
                    [](std::byte change) { return change != std::byte{}; })) {
      spoil_report(own, marked = range.report);
    }
  }
} catch (const std::bad_alloc&) {
  newest_ = 0;
}

}  // namespace tidelock::mpi::rma
