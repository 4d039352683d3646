#include "protocol/rma/ledger.hpp"

#include <limits>

namespace tidelock::protocol {
namespace {

constexpr std::size_t kLongLog = 16'000;
constexpr std::size_t kShortLog = 512;
// While a report is open, the log also holds no more than its reader can soon fold.
constexpr std::int64_t kMostBlocks = 2'000'000;
constexpr std::size_t kFoldedTogether = 16;
constexpr int kHashBits = 12;
constexpr wire::Ticket kEveryTicket = std::numeric_limits<wire::Ticket>::max();

// A write that finds the log full folds more than it can itself have added.
constexpr Effort kDuesPerWrite = 2000;
constexpr Effort kDuesPerBlock = 100;
constexpr Effort kPerEntry = 5;
// What a reclaim may spend to give exact sizes to those who watch the job.
constexpr Effort kToMeasure = 100'000;

// The same bytes, in blocks that ascend and do not touch.
Run ascending(Run run) {
  if (run.count == 1) return {run.offset, run.length};
  if (run.stride < 0) {
    run.offset += (run.count - 1) * run.stride;
    run.stride = -run.stride;
  }
  return run.stride > run.length ? run : Run{run.offset, (run.count - 1) * run.stride + run.length};
}

bool same(const Run& one, const Run& other) {
  return one.offset == other.offset && one.length == other.length && one.count == other.count &&
         one.stride == other.stride;
}

// Returns whether `run` goes on where `last` ends, as the fragments of one call do.
bool extend(Run& last, const Run& run) {
  if (last.count == 1) {
    if (run.count != 1 || last.offset + last.length != run.offset) return false;
    last.length += run.length;
    return true;
  }
  if (run.length != last.length || run.offset != last.offset + last.count * last.stride ||
      (run.count > 1 && run.stride != last.stride)) {
    return false;
  }
  last.count += run.count;
  return true;
}

std::size_t hash(const Run& run) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  return ((run.offset * kOdd + run.count) * kOdd + run.stride) * kOdd >> (64 - kHashBits);
}

}  // namespace

void Ledger::record(Writer& writer, const Run& given) {
  if (!std::exchange(writer.last_is_open, true)) {
    const BatchId id = batches_.add(writer.acknowledged).id;
    (writer.last == 0 ? writer.first : batches_[writer.last].next) = id;
    writer.last = id;
  }
  const Run run = ascending(given);
  Batch& batch = batches_[writer.last];
  batch.stretch.cover({run.offset, run.limit()});
  if (!log_.empty() && log_.back().batch == batch.id) {
    if (same(log_.back().run, run)) return;
    if (extend(log_.back().run, run)) {
      const std::int64_t more = log_.back().run.count == 1 ? 0 : run.count;
      blocks_ += more;
      batch.ranges += more;
      batch.bytes += run.bytes();
      return;
    }
  }
  batch.ranges += run.count;
  batch.bytes += run.bytes();
  append(run, batch.id);
}

[[gnu::always_inline]] inline void Ledger::append(const Run& run, BatchId batch) {
  // Any two blocks make a run, so indexed writes bring thousands. Most are saved before it matters.
  const std::int64_t few = log_.size() < kLongLog / 2 ? 2 : 1;
  if ((log_.size() >= kShortLog || blocks_ > kMostBlocks / 4) && log_.back().run.count > few) {
    drop_what_the_last_repeats();
  }
  log_.push({run, batch});
  blocks_ += run.count;
  if (log_.size() <= kLongLog && (blocks_ <= kMostBlocks || reports_.empty())) return;
  Effort dues = kDuesPerWrite + kDuesPerBlock * run.count;
  for (std::size_t i = kFoldedTogether; i < std::min(2 * kFoldedTogether, log_.size()); ++i)
    tiles_.prefetch(log_[i].run.offset);
  fold(removed_ + std::min(kFoldedTogether, log_.size()), dues);
}

// Of several writes of one run only the last matters, unless an earlier one is another's and is
// unsaved. So a column that is written again and again never reaches the tiles.
void Ledger::drop_what_the_last_repeats() {
  latest_.resize(1 << kHashBits);
  const Entry& last = log_.back();
  const std::uint64_t place = std::exchange(latest_[hash(last.run)], logged() - 1);
  if (place < std::max(removed_, horizon_) || place == logged() - 1) return;
  Entry& earlier = log_[place - removed_];
  if (same(earlier.run, last.run) &&
      (earlier.batch == last.batch || batches_.find(earlier.batch) == nullptr)) {
    blocks_ -= std::exchange(earlier.run.count, 0);
  }
}

// Moves the entries before `horizon` out of the log. Returns whether it got there.
bool Ledger::fold(std::uint64_t horizon, Effort& allowance) {
  for (; removed_ < horizon; drop_oldest(), allowance -= kPerEntry) {
    if (allowance <= 0) return false;
    Entry& entry = log_.front();
    const Batch* batch = batches_.find(entry.batch);
    if (entry.run.count == 0 || (batch == nullptr && folded_batches_ == 0)) continue;
    if (batch != nullptr && !batch->folded()) ++folded_batches_;
    const bool assumed = batch != nullptr && batch->flags == wire::kDirect;
    blocks_ -= entry.run.count;
    const bool done = tiles_.fold(entry.run, entry.batch, assumed, batches_, allowance);
    blocks_ += entry.run.count;
    if (!done) return false;
  }
  return true;
}

void Ledger::confirm(Writer& writer, wire::Ticket ticket) {
  writer.first = release(writer.first, std::min(ticket, writer.acknowledged));
  if (writer.first == 0) writer.last = 0;
}

void Ledger::save(Writer& writer) {
  release(writer.first, kEveryTicket);
  writer = {.acknowledged = writer.acknowledged};
}

void Ledger::record_saved(const Run& run) {
  if (!has_unsaved()) return;
  Writer nobody;
  record(nobody, run);
  save(nobody);
}

void Ledger::close(Writer& writer) {
  invariant(accounts_-- > 0, "an account is closed once");
  const std::size_t used = log_.size();
  release(std::exchange(writer, {}).first, kEveryTicket);
  if (!idle() || !log_.empty()) return;
  // One fault can leave a long log, and a machine has hundreds of targets.
  if (log_.capacity() > kShortLog && used < log_.capacity() / 16) {
    log_.set_capacity(0);
    latest_ = std::vector<std::uint64_t>();
  }
}

// A batch that has left the log is judged by its interval.
void Ledger::lose_track(const Stretch& offsets) {
  for (std::size_t i = 0; i < log_.size(); ++i) {
    const auto& [run, id] = log_[i];
    if (run.count == 0 || !run.stretch().meets(offsets)) continue;
    if (Batch* batch = batches_.find(id)) batch->is_spoiled = true;
  }
  batches_.for_each(
      [&](Batch& batch) { batch.is_spoiled |= batch.folded() && batch.stretch.meets(offsets); });
}

// Lets go of a holder's batches that the flush `before` covers. Returns the first that is left.
BatchId Ledger::release(BatchId first, wire::Ticket before) {
  while (first != 0 && batches_[first].position < before) {
    Batch& batch = batches_[first];
    first = batch.next;
    folded_batches_ -= batch.folded() ? 1 : 0;
    if (batch.report != 0 && --reported_batches_ == 0) reported_ = {};
    batches_.remove(batch);
  }
  trim();
  return first;
}

// A saved write that came before every unsaved one has rewritten nothing.
void Ledger::trim() {
  if (batches_.empty()) {
    invariant(folded_batches_ == 0, "only unsaved batches count as folded");
    removed_ = logged();
    log_.clear();
    blocks_ = 0;
  }
  if (folded_batches_ > 0) return;
  while (!log_.empty() && batches_.find(log_.front().batch) == nullptr) drop_oldest();
}

void Ledger::drop_oldest() {
  blocks_ -= log_.front().run.count;
  log_.pop_front();
  ++removed_;
  invariant(!log_.empty() || blocks_ == 0, "an empty log has no blocks");
}

void Ledger::sweep(Effort& allowance) {
  if (has_litter()) tiles_.discard(allowance);
}

Report& Ledger::keep(const Report& report) {
  const auto forget = [this](const Report* kept) {
    release(kept->first, kEveryTicket);
    delete kept;
  };
  return *reports_.emplace_back(new Report(report), forget);
}

Report& Ledger::add_report(Rank origin, Cause cause, BatchId first) {
  Report& report = keep({++report_ids_, {origin, cause}, first});
  for (BatchId id = first; id != 0; id = batches_[id].next) {
    batches_[id].report = report.id;
    report.is_spoiled |= batches_[id].is_spoiled;
    ++reported_batches_;
    reported_.cover(batches_[id].stretch);
    report.summary.ranges += batches_[id].ranges;
    report.summary.bytes += batches_[id].bytes;
  }
  return report;
}

const Report& Ledger::file(Writer& writer, Rank origin, Cause cause, bool in_doubt,
                           Effort& allowance) {
  for (BatchId id = writer.first; in_doubt && id != 0; id = batches_[id].next) {
    if (batches_[id].position < writer.acknowledged) batches_[id].flags = wire::kInDoubt;
  }
  Report& report = add_report(origin, cause, writer.first);
  report.is_spoiled |= std::exchange(writer, {}).is_spoiled;
  if (report.summary.ranges > 1) {
    Effort left = kToMeasure;
    std::vector<wire::Ranges> ranges;
    Reader(*this, reports_.back()).read(ranges, left);
    allowance -= kToMeasure - left;
  }
  return report;
}

const Report& Ledger::file_direct(std::int64_t size, Rank origin, Cause cause) {
  if (size == 0) return add_report(origin, cause, 0);
  Batch& batch = batches_.add(0);
  batch.flags = wire::kDirect;
  batch.ranges = 1;
  batch.bytes = size;
  batch.stretch = {0, size};
  append({0, size}, batch.id);
  return add_report(origin, cause, batch.id);
}

void Ledger::retire(wire::ReportId through) {
  std::erase_if(reports_, [&](const auto& report) { return report->id <= through; });
}

Ledger::Reader::Reader(Ledger& ledger, std::shared_ptr<Report> report)
    : ledger_(&ledger), report_(std::move(report)), horizon_(ledger.logged()) {
  ledger.horizon_ = horizon_;
}

bool Ledger::Reader::read(std::vector<wire::Ranges>& ranges, Effort& allowance) {
  ranges.clear();
  if (report_->first != 0 && !ledger_->fold(horizon_, allowance)) return false;
  std::int64_t first_tile = std::numeric_limits<std::int64_t>::max();
  std::int64_t last_tile = -1;
  for (BatchId id = report_->first; id != 0; id = ledger_->batches_[id].next) {
    first_tile = std::min(first_tile, ledger_->batches_[id].first_tile);
    last_tile = std::max(last_tile, ledger_->batches_[id].last_tile);
  }
  next_tile_ = std::max(next_tile_, first_tile);
  const bool done = ledger_->tiles_.read(report_->id, ledger_->batches_, next_tile_, last_tile,
                                         packer_, allowance);
  if (done) packer_.finish();
  ranges.swap(packer_.packed);
  for (const wire::Ranges& each : ranges) {
    ranges_ += each.run.count;
    bytes_ += each.run.bytes();
  }
  if (done) {
    report_->summary.ranges = ranges_;
    report_->summary.bytes = bytes_;
  }
  return done;
}

}  // namespace tidelock::protocol
