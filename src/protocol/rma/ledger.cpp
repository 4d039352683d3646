#include "protocol/rma/ledger.hpp"

#include <boost/container_hash/hash.hpp>
#include <unordered_map>
#include <unordered_set>

namespace tidelock::protocol {
namespace {

constexpr std::size_t kLongLog = 16 * 1024;
constexpr std::int64_t kBlocksPerFold = 32 * 1024;  // keeps one fold to milliseconds

template <class Visit>
void for_each_block(const Run& run, Visit visit) {
  for (std::int64_t i = 0; i < run.count; ++i) {
    const std::int64_t start = run.offset + i * run.stride;
    visit(start, start + run.length);
  }
}

// Flags the parts of `ranges` whose last writer is not `owner`.
void mark_rewritten(RangeMap<Mark>& ranges, std::uint64_t owner,
                    const RangeMap<std::uint64_t>& last_writer) {
  if (ranges.empty()) return;
  const std::int64_t first = ranges.pieces().begin()->first;
  const std::int64_t last = ranges.pieces().rbegin()->second.end;
  last_writer.for_each_within(first, last, [&](auto start, auto end, std::uint64_t writer) {
    if (writer == owner) return;
    ranges.update(start, end, [](Mark mark) {
      return Mark{mark.position, mark.flags | wire::kRewritten};
    });
  });
}

}  // namespace

ReportSummary Report::summary() const {
  ReportSummary summary{origin, cause, ranges.pieces().size()};
  for (const auto& [start, piece] : ranges.pieces()) summary.bytes += piece.end - start;
  return summary;
}

void Ledger::open(Writer& writer) {
  writer.serial = ++serials_;
  writers_.push_back(writer);
}

void Ledger::record(const Writer& writer, const Run& run) {
  if (!log_.empty()) {
    Entry& last = log_.back();
    if (last.writer == writer.serial && last.position == writer.position && run.count == 1 &&
        last.run.count == 1 && last.run.offset + last.run.length == run.offset) {
      last.run.length += run.length;
      return;
    }
  }
  log_.push_back({run, writer.serial, writer.position});
  if (log_.size() >= kLongLog) shorten();
}

void Ledger::confirm(Writer& writer, wire::Ticket ticket) {
  writer.confirmed = std::clamp(ticket, writer.confirmed, writer.acknowledged);
  writer.unsaved.erase_if([&](const Mark& mark) { return mark.position < writer.confirmed; });
  if (writers_.size() > 1 || !reports_.empty() || log_.empty()) return;
  const Entry& last = log_.back();
  if (last.writer == writer.serial && last.position < writer.confirmed) log_.clear();
}

void Ledger::close(Writer& writer) {
  writers_.erase(writers_.iterator_to(writer));
  if (writers_.empty() && reports_.empty()) log_.clear();
}

RangeMap<Mark> Ledger::damage(const Writer& writer, bool in_doubt) {
  fold(log_.size());
  RangeMap<Mark> ranges;
  for (const auto& [start, piece] : writer.unsaved.pieces()) {
    const bool doubtful = in_doubt && piece.value.position < writer.acknowledged;
    ranges.assign(start, piece.end,
                  {.flags = piece.value.flags | (doubtful ? std::uint64_t{wire::kInDoubt} : 0)});
  }
  return ranges;
}

const Report& Ledger::file(Rank origin, Cause cause, RangeMap<Mark> ranges) {
  fold(log_.size());  // so that no earlier write counts as a rewrite
  return reports_.emplace_back(Report{++report_ids_, origin, cause, std::move(ranges)});
}

void Ledger::retire(wire::ReportId through) {
  while (!reports_.empty() && reports_.front().id <= through) reports_.pop_front();
}

const std::deque<Report>& Ledger::reports() {
  if (!reports_.empty()) fold(log_.size());
  return reports_;
}

void Ledger::shorten() {
  drop_repeats();
  std::size_t count = 0;
  for (std::int64_t blocks = 0; count + kLongLog / 2 < log_.size() && blocks < kBlocksPerFold;) {
    blocks += log_[count++].run.count;
  }
  fold(count);
}

// Of several writes of one strided run by one writer, only the last matters. Folding costs time for
// each block, so a column that is written again and again is worth finding first.
void Ledger::drop_repeats() {
  using Identity = std::array<std::int64_t, 5>;
  std::unordered_set<Identity, boost::hash<Identity>> later;
  const auto kept = std::remove_if(log_.rbegin(), log_.rend(), [&](const Entry& entry) {
    const auto& [offset, length, count, stride] = entry.run;
    const auto writer = static_cast<std::int64_t>(entry.writer);
    return count > 1 && !later.insert({offset, length, count, stride, writer}).second;
  });
  log_.erase(log_.begin(), kept.base());
}

bool Ledger::has_ranges() const {
  return std::ranges::any_of(reports_, [](const Report& each) { return !each.ranges.empty(); }) ||
         std::ranges::any_of(writers_, [](const Writer& each) { return !each.unsaved.empty(); });
}

// Moves the oldest `count` entries out of the log.
void Ledger::fold(std::size_t count) {
  if (count == 0) return;
  std::unordered_map<std::uint64_t, Writer*> open;
  for (Writer& writer : writers_) open.emplace(writer.serial, &writer);

  // A write can only rewrite ranges that exist by then, and that are somebody else's.
  const bool alone = writers_.size() == 1 && reports_.empty() &&
                     std::ranges::all_of(log_, [&](const Entry& entry) {
                       return entry.writer == writers_.front().serial;
                     });
  bool can_rewrite = !alone && has_ranges();
  RangeMap<std::uint64_t> last_writer;
  for (const Entry& entry : std::span(log_).first(count)) {
    const auto found = open.find(entry.writer);
    if (found != open.end() && entry.position >= found->second->confirmed) {
      for_each_block(entry.run, [&](auto start, auto end) {
        found->second->unsaved.assign(start, end, {.position = entry.position});
      });
      can_rewrite = !alone;
    }
    if (!can_rewrite) continue;
    for_each_block(entry.run,
                   [&](auto start, auto end) { last_writer.assign(start, end, entry.writer); });
  }
  for (Writer& writer : writers_) mark_rewritten(writer.unsaved, writer.serial, last_writer);
  for (Report& report : reports_) mark_rewritten(report.ranges, 0, last_writer);
  log_.erase(log_.begin(), log_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace tidelock::protocol
