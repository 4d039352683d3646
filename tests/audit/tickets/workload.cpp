// Random epochs under uneven load, with every call and result in the record.
// Settings beyond job.hpp's: rate= (epochs a second for each rank), bulk= (cells), window=.
//
// A batch is the operations between two flushes. Each starts by adding its own mark to the target's
// ticket cell, which gives the order of batches without any clock, and by writing one byte whose
// offset names it, so that a report shows which batch it describes. epochs.py reads the result.
#include <algorithm>
#include <random>

#include "audit/job.hpp"
#include "audit/report.hpp"
#include "harness/window.hpp"

using namespace test;
using audit::Word;

namespace {

// The window, in cells. A batch reads one half of the data and writes to the other.
constexpr int kTicket = 0;
constexpr int kData = 2;
constexpr int kHalf = 8;
constexpr int kSums = kData + 2 * kHalf;  // the only cells that shared holders add to
constexpr int kSumCount = 3;
constexpr int kNames = 32;
constexpr int kNameCells = 1 << 17;
constexpr int kBulk = kNames + kNameCells + 1;
constexpr Cell kUnread = -1;

enum Lock : Word { kExclusive, kShared, kAll };
enum Write : Word { kPut, kStrided, kAdd, kReplace, kSwap, kMismatch, kAddToBulk };
enum Completion : Word { kFlush, kUnlock, kRepair };
enum Event : Word { kCount, kBatch, kResult, kClosed };

// The record's first entry. Faults are aimed by `phase`: see Job._aim.
struct Start {
  Word phase, bulk_cells;
};
enum Phase : Word { kIssuingBulk, kIssuing, kCompleted, kOther, kPhases };

// Every later entry. Its events are attached, each before the call that it announces.
struct Epoch {
  Word target, lock, base, began = audit::now();
  Word waiting_since = 0, longest_wait = 0;
};

struct Batch {
  Cell mark = 0;
  Cell value = 0;
  int read_half = 0;
  std::vector<std::pair<Write, int>> writes;  // how, and the first cell
  bool read_sums = false;
  bool read_bulk = false;
  Cell ticket = kUnread;
  std::vector<Cell> data = std::vector<Cell>(kHalf, kUnread);
  std::vector<Cell> sums = std::vector<Cell>(kSumCount, kUnread);
  std::deque<Cell> fetched;
};

class Workload {
 public:
  explicit Workload(audit::Diary& diary) : diary_(diary) {
    MPI_Type_vector(2, 1, 2, MPI_INT64_T, &strided_);
    MPI_Type_commit(&strided_);
    diary_.start_pulse();
  }

  void run() {
    start_ = &diary_.add(Start{kOther, bulk_.size()});
    const Stint stint(number("seconds", 10), option("while", ""));
    const double rate = number("rate", 200) * (me % 3 == 0 ? 2 : 0.5);
    while (stint.lasts()) {
      const int burst = 1 + below(20);
      for (int i = 0; i < burst && stint.lasts(); ++i) {
        // Half of all epochs go to two hot ranks, and a quarter to a neighbour.
        const int hot = below(2) * (ranks / 2);
        const int target = chance(50) ? hot : chance(50) ? (me ^ 1) % ranks : below(ranks);
        if (now() > avoid_until_[target]) epoch(target);
      }
      sleep_for(burst / rate);
    }
    diary_.finish(audit::survivors_meet() ? audit::Diary::kAgreed : audit::Diary::kOutcast);
    MPI_Type_free(&strided_);
  }

 private:
  int below(int limit) { return static_cast<int>(random_() % limit); }
  bool chance(int percent) { return below(100) < percent; }
  MPI_Aint at(int cell) const { return window_.at(target_, cell * kCell); }

  void enter(Phase phase) { start_->phase = (start_->phase / kPhases + 1) * kPhases + phase; }

  void write(Event event, std::vector<Word> words, Phase phase = kOther) {
    const Word time = diary_.running_time();
    if (time > epoch_->waiting_since + epoch_->longest_wait) {
      epoch_->longest_wait = time - epoch_->waiting_since;
    }
    epoch_->waiting_since = event == kClosed ? 0 : time;
    words.insert(words.begin(), {event, audit::now()});
    diary_.attach(words);
    enter(phase);
  }

  void epoch(int target) {
    target_ = target;
    kind_ = chance(70) ? kExclusive : chance(70) ? kShared : kAll;
    epoch_ = &diary_.add(Epoch{.target = Word(target),
                               .lock = kind_,
                               .base = Word(at(0)),
                               .waiting_since = diary_.running_time()});
    error_ = kind_ == kAll
                 ? error_class_of(MPI_Win_lock_all(0, window_.win))
                 : window_.lock(target, exclusive() ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED);
    if (kind_ == kAll && error_ == MPIX_ERR_LOCK_RECLAIMED) target = me;  // whose report it is
    if (error_ == MPI_SUCCESS) {
      const bool counts = chance(told_[target] ? 80 : 10);
      const bool reported = counts && count();
      const bool repairs = reported && exclusive() && chance(50);
      const int batches = chance(60) ? 1 : 2 + below(2);
      bool open = true;
      for (int i = 1; i <= batches && error_ == MPI_SUCCESS; ++i) {
        open = i < batches || repairs || chance(20);
        run_batch(!open ? kUnlock : i == batches && repairs ? kRepair : kFlush, reported);
        if (open && chance(5)) sleep_for(0.001 * below(5));
      }
      if (open) complete(kUnlock);
    }
    write(kClosed, {Word(error_), Word(target)});
    told_[target] = error_ == MPIX_ERR_LOCK_RECLAIMED;
    if (error_ == MPIX_ERR_PROC_FAILED) CHECK_EQ(std::ranges::count(window_.failed(), target), 1);
    if (error_ != MPI_SUCCESS && !told_[target]) avoid_until_[target] = now() + 1;
  }

  bool exclusive() const { return kind_ == kExclusive; }

  // Returns whether there are reports.
  bool count() {
    int reports = 0;
    const int error = error_class_of(MPIX_Win_reclaim_count(window_.win, target_, &reports));
    if (error != MPI_SUCCESS) reports = 0;
    std::vector<Word> words{Word(error), Word(reports)};
    for (int i = 0; i < reports; ++i) audit::describe(window_.win, target_, i, words);
    write(kCount, words);
    return reports > 0;
  }

  // Once an epoch has had an error, every call in it must return that one. Only being expelled,
  // which the checker judges by the first error, may change it.
  void note(int code) {
    if (error_ == MPI_SUCCESS) error_ = error_class_of(code);
    CHECK_MSG((code == MPI_SUCCESS) == (error_ == MPI_SUCCESS), "success after error %d", error_);
  }

  void complete(Completion by) {
    const bool all = kind_ == kAll;
    if (by == kRepair) return note(MPIX_Win_repaired(window_.win, target_));
    if (by == kFlush) return note(all ? MPI_Win_flush_all(window_.win) : window_.flush(target_));
    if (!all) return note(window_.unlock(target_));
    MPI_Win_unlock_all(window_.win);  // speaks only of targets used since the last flush_all
    note(window_.target_error(target_));
  }

  Batch plan(bool thorough) {
    Batch batch;
    batch.mark = static_cast<Cell>(random_() << 24 | 1);
    batch.value = 1 + below(1000000);
    batch.read_half = below(2);
    if (exclusive()) {
      // Writes start four cells apart, so none overlaps another.
      const int first = kData + (1 - batch.read_half) * kHalf + below(2);
      for (int i = below(3); i < 2; ++i)
        batch.writes.emplace_back(Write(below(kAddToBulk)), first + 4 * i);
      batch.read_sums = thorough || chance(50);
      batch.read_bulk = thorough || chance(1);
    }
    if (!batch.read_sums && chance(70)) batch.writes.emplace_back(kAdd, kSums + below(kSumCount));
    if (!batch.read_bulk && chance(2)) batch.writes.emplace_back(kAddToBulk, kBulk);
    return batch;
  }

  void issue_write(Batch& batch, Write how, int cell, const Cell* twice) {
    static const Cell impossible = -2;
    const MPI_Win win = window_.win;
    const MPI_Datatype type = MPI_INT64_T;
    const int cells = static_cast<int>(bulk_.size());
    Cell* fetched = &batch.fetched.emplace_back();
    if (how == kPut) note(MPI_Put(twice, 2, type, target_, at(cell), 2, type, win));
    if (how == kStrided) note(MPI_Put(twice, 2, type, target_, at(cell), 1, strided_, win));
    if (how == kAdd) note(MPI_Accumulate(twice, 1, type, target_, at(cell), 1, type, MPI_SUM, win));
    if (how == kReplace) {
      note(MPI_Accumulate(twice, 2, type, target_, at(cell), 1, strided_, MPI_REPLACE, win));
    }
    if (how == kSwap)
      note(MPI_Fetch_and_op(twice, fetched, type, target_, at(cell), MPI_REPLACE, win));
    if (how == kMismatch) {
      note(MPI_Compare_and_swap(twice, &impossible, fetched, type, target_, at(cell), win));
    }
    if (how == kAddToBulk) {
      note(MPI_Accumulate(bulk_addend_.data(), cells, type, target_, at(cell), cells, type, MPI_SUM,
                          win));
    }
  }

  void issue_read(std::vector<Cell>& into, int cell) {
    const int cells = static_cast<int>(into.size());
    note(MPI_Get(into.data(), cells, MPI_INT64_T, target_, at(cell), cells, MPI_INT64_T,
                 window_.win));
  }

  void run_batch(Completion by, bool thorough) {
    Batch batch = plan(thorough);
    const Cell twice[2] = {batch.value, batch.value};
    const int name = 2 * (serial_++ % (kNameCells * kCell / 2));
    std::vector<Word> planned{Word(batch.mark), Word(name), Word(batch.value), by};
    for (const auto& [how, cell] : batch.writes) planned.insert(planned.end(), {how, Word(cell)});
    const bool large = !batch.writes.empty() && batch.writes.back().first == kAddToBulk;
    write(kBatch, planned, large ? kIssuingBulk : kIssuing);
    note(MPI_Fetch_and_op(&batch.mark, &batch.ticket, MPI_INT64_T, target_, at(kTicket), MPI_SUM,
                          window_.win));
    note(MPI_Accumulate(twice, 1, MPI_BYTE, target_, at(kNames) + name, 1, MPI_BYTE, MPI_REPLACE,
                        window_.win));
    issue_read(batch.data, kData + batch.read_half * kHalf);
    if (batch.read_sums) issue_read(batch.sums, kSums);
    if (batch.read_bulk) issue_read(bulk_, kBulk);
    for (const auto& [how, cell] : batch.writes) {
      issue_write(batch, how, cell, twice);
      if (chance(3)) sleep_for(0.001 * below(8));
    }
    complete(by);
    std::vector<Word> result{Word(error_), Word(batch.ticket)};
    const auto saw = [&](int cell, const std::vector<Cell>& values) {
      for (const Cell value : values) result.insert(result.end(), {Word(cell++), Word(value)});
    };
    saw(kData + batch.read_half * kHalf, batch.data);
    if (batch.read_sums) saw(kSums, batch.sums);
    if (batch.read_bulk && error_ == MPI_SUCCESS) saw(kBulk, {bulk_digest()});
    write(kResult, result, kCompleted);
  }

  // Adding v to cells [a, b) adds v * (b * b - a * a), so the checker can treat this as one cell.
  Cell bulk_digest() const {
    std::uint64_t digest = 0;
    for (std::uint64_t i = 0; i < bulk_.size(); ++i) digest += bulk_[i] * (2 * i + 1);
    return static_cast<Cell>(digest);
  }

  audit::Diary& diary_;
  Start* start_ = nullptr;
  std::mt19937_64 random_{static_cast<std::uint64_t>(number("seed", 1)) * 1000003 + me};
  std::vector<Cell> bulk_ = std::vector<Cell>(static_cast<std::size_t>(number("bulk", 1 << 18)));
  const std::vector<Cell> bulk_addend_ = std::vector<Cell>(bulk_.size(), 0x0001010101010101);
  Window window_{(kBulk + static_cast<MPI_Aint>(bulk_.size())) * kCell};
  MPI_Datatype strided_ = MPI_DATATYPE_NULL;
  std::vector<double> avoid_until_ = std::vector<double>(ranks);
  std::vector<bool> told_ = std::vector<bool>(ranks);
  int serial_ = 0;

  // The open epoch.
  int target_ = 0;
  Epoch* epoch_ = nullptr;
  Lock kind_ = kExclusive;
  int error_ = MPI_SUCCESS;
};

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  {
    const audit::Settings defaults{{"kib", "256000"}, {"rate", ""}, {"bulk", ""}, {"window", ""}};
    const audit::Settings settings = audit::read_settings(argc, argv, defaults);
    audit::Diary diary = audit::open_diary(settings, audit::find_place());
    Workload workload(diary);
    announce_ready();
    workload.run();
  }
  CHECK_MPI(MPI_Finalize());
}
