// Whether the reports that ranks are given are complete and exact.
#include "simulator/lock_checker.hpp"
#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

// Each cell's flags, if it is in the report.
using Marks = std::array<std::optional<std::uint64_t>, kCells>;

Marks marks_of(const HeardReport& report) {
  Marks marks;
  std::optional<wire::Range> previous;
  for (const wire::Range& range : report.ranges) {
    const std::int64_t end = range.offset + range.length;
    require(range.offset >= 0 && range.length > 0 && end <= kWindowBytes &&
                range.offset % kCellBytes == 0 && end % kCellBytes == 0,
            "report {} has a range that no operation wrote", report.head.report);
    const std::int64_t gap = previous ? range.offset - previous->offset - previous->length : 1;
    require(gap > 0 || (gap == 0 && previous->flags != range.flags),
            "the ranges of report {} are not sorted, disjoint and merged", report.head.report);
    std::fill(&marks[range.offset / kCellBytes], marks.data() + end / kCellBytes, range.flags);
    previous = range;
  }
  return marks;
}

// The report of an epoch whose first `confirmed` operations are known to be saved, and whose
// operations up to `acknowledged` may be.
Marks expected_marks(const EpochRecord& epoch, std::size_t confirmed, std::size_t acknowledged) {
  Marks marks;
  for (std::size_t i = confirmed; i < epoch.applied; ++i) {
    if (!epoch.operations[i]->wrote) continue;
    for (const std::size_t cell : epoch.operations[i]->cells()) {
      marks[cell] = i < acknowledged ? std::uint64_t{wire::kInDoubt} : 0;
    }
  }
  return marks;
}

// The most operations that can count as saved if the report is exact, or nothing if it cannot be.
std::optional<std::size_t> explain(const EpochRecord& epoch, const Marks& marks, bool may_doubt) {
  std::optional<std::size_t> saveable;
  for (const std::size_t confirmed : epoch.flushes) {
    for (const std::size_t acknowledged : epoch.flushes) {
      if (confirmed > epoch.confirmed || acknowledged < confirmed || acknowledged > epoch.applied ||
          (acknowledged > confirmed && !may_doubt)) {
        continue;
      }
      if (expected_marks(epoch, confirmed, acknowledged) != marks) continue;
      saveable = std::max(saveable.value_or(0), acknowledged);
    }
  }
  return saveable;
}

}  // namespace

void LockChecker::told(Rank origin, Rank target, wire::ReportId report) {
  targets_[target].told[origin] = report;
}

void LockChecker::repairing(const EpochRecord& epoch, wire::ReportId through) {
  wire::ReportId& repaired = targets_[epoch.target].repaired;
  repaired = std::max(repaired, through);
}

void LockChecker::answered(const Question& question) {
  const Target& target = targets_[question.target];
  for (wire::ReportId id = target.repaired + 1; id <= target.reports.size(); ++id) {
    const auto is_it = [&](const HeardReport& heard) { return heard.head.report == id; };
    require(target.reports[id - 1].filed > question.asked ||
                std::ranges::any_of(question.answer, is_it),
            "report {} on rank {} went missing before anybody repaired it", id, question.target);
  }
  for (const HeardReport& heard : question.answer) check_report(target, question, heard);
}

void LockChecker::check_report(const Target& target, const Question& question,
                               const HeardReport& heard) {
  const wire::ReportId id = heard.head.report;
  const Report& report = target.reports.at(id - 1);
  require(heard.head.origin == report.origin &&
              heard.head.cause == static_cast<std::uint32_t>(report.cause),
          "report {} on rank {} names another origin or cause", id, question.target);
  require(heard.head.is_spoiled == 0, "report {} on rank {} is spoiled, though nobody stored", id,
          question.target);
  if (report.epoch == nullptr) {
    return require(heard.ranges.empty(), "report {} on rank {} should be empty", id,
                   question.target);
  }
  EpochRecord& epoch = *report.epoch;
  Marks marks = marks_of(heard);
  for (std::size_t cell = 0; cell < kCells; ++cell) {
    if (!marks[cell]) continue;
    check_rewritten(target, question, epoch, cell, (*marks[cell] & wire::kRewritten) != 0);
    *marks[cell] &= ~std::uint64_t{wire::kRewritten};
  }
  epoch.saveable = explain(epoch, marks, report.may_doubt);
  require(epoch.saveable.has_value(), "report {} on rank {} is not exact for epoch {}", id,
          question.target, epoch.id);
  require(epoch.saved <= *epoch.saveable, "report {} on rank {} gives up saved writes of epoch {}",
          id, question.target, epoch.id);
  if (!heard.ranges.empty()) simulation_.statistics.count("reports with ranges checked");
  if (std::ranges::count(marks, wire::kInDoubt) > 0)
    simulation_.statistics.count("reports in doubt");
}

// The target made its answer at some moment between the question and now.
void LockChecker::check_rewritten(const Target& target, const Question& question,
                                  const EpochRecord& epoch, std::size_t cell, bool flagged) const {
  const std::vector<const OperationRecord*>& writers = target.writers[cell];
  const auto last_own = std::find_if(writers.rbegin(), writers.rend(),
                                     [&](const auto* writer) { return writer->epoch == &epoch; });
  require(last_own != writers.rend(), "a report of epoch {} has a range that it never wrote",
          epoch.id);
  const auto next = last_own.base();
  require(next == writers.end() ? !flagged : flagged || (*next)->applied > question.asked,
          "a report of epoch {} is wrong about whether cell {} was rewritten", epoch.id, cell);
}

}  // namespace tidelock::simulator
