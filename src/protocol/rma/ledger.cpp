#include "protocol/rma/ledger.hpp"

#include <boost/container_hash/hash.hpp>
#include <unordered_map>
#include <unordered_set>

namespace tidelock::protocol {
namespace {

constexpr std::uint64_t kNobody = ~std::uint64_t{0};
constexpr std::size_t kLongLog = 16 * 1024;
constexpr std::size_t kSpareEntries = 512;
constexpr std::int64_t kBlocksPerFold = 32 * 1024;  // keeps one fold to milliseconds

constexpr std::int64_t kBlocksPerSettle = 256 * 1024;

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

ReportSummary Ledger::summary(const Report& report) const {
  ReportSummary summary{report.origin, report.cause, report.ranges.pieces().size()};
  for (const auto& [start, piece] : report.ranges.pieces()) summary.bytes += piece.end - start;
  for (const Entry& entry : log_) {
    if (entry.writer != report.writer || entry.position < report.confirmed) continue;
    summary.ranges += entry.run.count;
    summary.bytes += entry.run.bytes();
  }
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
  if (idle()) {
    // One fault can leave a long log, and a machine has hundreds of targets.
    const bool oversized = log_.capacity() > kSpareEntries && log_.size() < log_.capacity() / 16;
    log_.clear();
    if (oversized) log_.shrink_to_fit();
    return;
  }
  // Accounts may overlap for ever. What closed ones wrote before any open one did rewrites nothing.
  if (!reports_.empty()) return;
  const std::uint64_t oldest = writers_.front().serial;
  const auto needed = std::ranges::find_if(log_, [&](auto& each) { return each.writer >= oldest; });
  if (needed != log_.begin() && !has_ranges(kNobody)) log_.erase(log_.begin(), needed);
}

const Report& Ledger::file(const Writer& writer, Rank origin, Cause cause, bool in_doubt) {
  Report& report = reports_.emplace_back(Report{++report_ids_,
                                                origin,
                                                cause,
                                                {},
                                                writer.serial,
                                                writer.confirmed,
                                                in_doubt ? writer.acknowledged : 0});
  for (const auto& [start, piece] : writer.unsaved.pieces()) {
    report.ranges.assign(start, piece.end, report.mark(piece.value.position, piece.value.flags));
  }
  return report;
}

const Report& Ledger::file_direct(std::int64_t size, Rank origin, Cause cause) {
  fold(log_.size());  // so that no earlier write counts as a rewrite
  Report& report = reports_.emplace_back(Report{++report_ids_, origin, cause});
  if (size > 0) report.ranges.assign(0, size, {.flags = wire::kDirect});
  return report;
}

void Ledger::retire(wire::ReportId through) {
  while (!reports_.empty() && reports_.front().id <= through) reports_.pop_front();
}

bool Ledger::settle() {
  if (reports_.empty()) return true;
  fold(slice(log_.size(), kBlocksPerSettle));
  return log_.empty();
}

void Ledger::shorten() {
  drop_repeats();
  if (log_.size() > kLongLog / 2) fold(slice(log_.size() - kLongLog / 2, kBlocksPerFold));
}

// How many of the oldest entries make up about `most_blocks`.
std::size_t Ledger::slice(std::size_t most_entries, std::int64_t most_blocks) const {
  std::size_t count = 0;
  while (count < most_entries && most_blocks > 0) most_blocks -= log_[count++].run.count;
  return count;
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

bool Ledger::has_ranges(std::uint64_t except) const {
  return std::ranges::any_of(
             reports_, [&](auto& each) { return each.writer != except && !each.ranges.empty(); }) ||
         std::ranges::any_of(
             writers_, [&](auto& each) { return each.serial != except && !each.unsaved.empty(); });
}

// Moves the oldest `count` entries out of the log.
void Ledger::fold(std::size_t count) {
  if (count == 0) return;
  struct Owner {
    RangeMap<Mark>* ranges;
    wire::Ticket confirmed;
    const Report* report;
  };
  std::unordered_map<std::uint64_t, Owner> owners;
  for (Writer& each : writers_) owners[each.serial] = {&each.unsaved, each.confirmed, nullptr};
  for (Report& each : reports_) owners[each.writer] = {&each.ranges, each.confirmed, &each};

  // A write can only rewrite ranges that exist by then, and that are somebody else's.
  const auto entries = std::span(log_).first(count);
  const std::uint64_t first = entries.front().writer;
  const bool mixed = std::ranges::any_of(entries, [&](auto& each) { return each.writer != first; });
  bool can_rewrite = has_ranges(mixed ? kNobody : first);
  RangeMap<std::uint64_t> last_writer;
  for (const Entry& entry : entries) {
    const auto found = owners.find(entry.writer);
    if (found != owners.end() && entry.position >= found->second.confirmed) {
      const Owner& owner = found->second;
      const Mark mark = owner.report ? owner.report->mark(entry.position) : Mark{entry.position};
      for_each_block(entry.run,
                     [&](auto start, auto end) { owner.ranges->assign(start, end, mark); });
      can_rewrite |= mixed;
    }
    if (!can_rewrite) continue;
    for_each_block(entry.run,
                   [&](auto start, auto end) { last_writer.assign(start, end, entry.writer); });
  }
  for (Writer& each : writers_) mark_rewritten(each.unsaved, each.serial, last_writer);
  for (Report& each : reports_) mark_rewritten(each.ranges, each.writer, last_writer);
  log_.erase(log_.begin(), log_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace tidelock::protocol
