#include "protocol/rma/shared_writes.hpp"

#include <cstdlib>
#include <utility>

namespace tidelock::protocol {
namespace {

constexpr std::size_t kSummaries = 8;

std::size_t summary_of(Source source) { return (source + (source >> 32)) % kSummaries; }

// Whether all of `other` falls between the blocks of `run`, as two columns of an array do.
bool is_in_gaps(const Run& run, const Run& other) {
  const std::int64_t period = std::abs(run.stride);
  if (run.count == 1 || period == 0 || (other.count > 1 && other.stride % period != 0))
    return false;
  const std::int64_t phase = ((other.offset - run.offset) % period + period) % period;
  return phase >= run.length && other.length <= period - phase;
}

bool may_meet(const Run& one, const Run& another) {
  return one.stretch().meets(another.stretch()) && !is_in_gaps(one, another) &&
         !is_in_gaps(another, one);
}

// Returns whether `last` now stands for both.
bool absorb(SharedWrites::Write& last, const SharedWrites::Write& next) {
  if (last.source != next.source || last.run.count > 1 || next.run.count > 1 ||
      next.run.offset < last.run.offset || next.run.offset > last.run.limit()) {
    return false;
  }
  last.run.length = std::max(last.run.length, next.run.limit() - last.run.offset);
  last.by = std::max(last.by, next.by);
  return true;
}

}  // namespace

void SharedWrites::note(wire::Effect effect, const Write& write) {
  History& history = effect == wire::Effect::kReplaces ? replacing_ : combining_;
  std::vector<Write>& recent = history.recent;
  history.all.note(write.source, write.by);
  history.summaries.resize(kSummaries);
  Summary& summary = history.summaries[summary_of(write.source)];
  summary.bytes.cover(write.run.stretch());
  summary.all.note(write.source, write.by);
  if (!recent.empty() && absorb(recent[history.newest], write)) return;
  if (recent.size() < kRemembered) {
    history.newest = recent.size();
    return recent.push_back(write);
  }
  history.newest = (history.newest + 1) % kRemembered;
  Write& oldest = recent[history.newest];
  history.summaries[summary_of(oldest.source)].forgotten.note(oldest.source, oldest.by);
  oldest = write;
}

void SharedWrites::move_to(Beginnings& dates) {
  for (History* history : {&replacing_, &combining_}) {
    if (history->recent.empty()) continue;
    history->recent.clear();
    history->summaries.clear();
    dates.cover(std::exchange(history->all, {}));
  }
}

Time SharedWrites::latest_apart_from(Source source, wire::Effect effect) const {
  const Time replaced = replacing_.all.latest_apart_from(source);
  if (effect == wire::Effect::kCombines) return replaced;
  return std::max(replaced, combining_.all.latest_apart_from(source));
}

Time SharedWrites::latest_apart_from(Source source, wire::Effect effect, const Run& run) const {
  const Time replaced = replacing_.latest_apart_from(source, run);
  if (effect == wire::Effect::kCombines) return replaced;
  return std::max(replaced, combining_.latest_apart_from(source, run));
}

Time SharedWrites::History::latest_apart_from(Source source, const Run& run) const {
  Time latest = kLongAgo;
  Time at_most = kLongAgo;
  for (const Summary& summary : summaries) {
    if (!summary.bytes.meets(run.stretch())) continue;
    latest = std::max(latest, summary.forgotten.latest_apart_from(source));
    at_most = std::max(at_most, summary.all.latest_apart_from(source));
  }
  if (latest == at_most) return latest;
  for (const Write& write : recent) {
    if (write.source != source && write.by > latest && may_meet(write.run, run)) latest = write.by;
  }
  return latest;
}

}  // namespace tidelock::protocol
