// A rank's recorded use of two mirrored windows: long epochs on one, and short ones on the other.
#pragma once

#include <mpi-ext.h>

#include <algorithm>
#include <random>
#include <vector>

#include "churn/log.hpp"

namespace test {

// Numbers that no other process of the run gives out.
class Serials {
 public:
  explicit Serials(long long process) : last_(process * 1'000'000) {}
  long long next() { return ++last_; }

 private:
  long long last_;
};

inline MPI_Win open_mirrored(const Log& log, const char* name, MPI_Aint words) {
  MPI_Win win = MPI_WIN_NULL;
  const double start = log.begin("open");
  MPIX_Win_open(name, words * 8, 8, MPI_INFO_NULL, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  log.note("open", {}, start);
  return win;
}

// An epoch reads all cells, writes its serial to some, flushes, writes it to others, and unlocks.
// Cell 0 instead counts the epochs that wrote.
class Ledger {
 public:
  Ledger(const Log& log, std::mt19937& random, int cell_words)
      : log_(log),
        random_(random),
        cell_words_(cell_words),
        win_(open_mirrored(log, "ledger", MPI_Aint{kCells} * cell_words)) {}

  void run_epoch(long long serial) {
    serial_ = serial;
    stamp_.assign(cell_words_, serial);
    const double start = log_.begin("lock", {{"serial", serial}});
    if (!noted("lock", MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win_), start)) return;
    if (read() && write(1)) {
      const double flushing = log_.begin("flush", {{"serial", serial}});
      if (noted("flush", MPI_Win_flush(0, win_), flushing)) write(0);
    }
    const double unlocking = log_.begin("unlock", {{"serial", serial}});
    noted("unlock", MPI_Win_unlock(0, win_), unlocking);
  }

 private:
  static constexpr int kCells = 12;

  bool noted(const char* what, int error, double start) const {
    log_.note(what, {{"serial", serial_}, {"error", error}}, start);
    return error == MPI_SUCCESS;
  }

  void note_report(int index) const {
    int origin = -1, cause = 0;
    MPI_Count count = 0;
    CHECK_MPI(MPIX_Win_reclaim_info(win_, 0, index, &origin, &cause, &count));
    std::vector<MPI_Aint> offsets(count), lengths(count);
    std::vector<int> flags(count);
    CHECK_MPI(MPIX_Win_reclaim_ranges(win_, 0, index, count, offsets.data(), lengths.data(),
                                      flags.data()));
    std::vector<long long> ranges;
    for (MPI_Count i = 0; i < count; ++i) {
      ranges.insert(ranges.end(), {offsets[i], lengths[i], flags[i]});
    }
    log_.note("report", {{"serial", serial_}, {"origin", origin}, {"cause", cause}}, wall_clock(),
              ranges);
  }

  // The lock was held at the start of a read that succeeded, so those starts order the epochs.
  bool read() {
    int reports = 0;
    double start = wall_clock();
    int error = MPIX_Win_reclaim_count(win_, 0, &reports);
    if (error == MPI_SUCCESS) error = MPI_Win_flush(0, win_);
    if (!noted("grant", error, start)) return false;
    for (int index = 0; index < reports; ++index) note_report(index);

    const int size = kCells * cell_words_;
    std::vector<long long> words(size), cells;
    start = wall_clock();
    MPI_Get(words.data(), size, MPI_INT64_T, 0, 0, size, MPI_INT64_T, win_);
    error = MPI_Win_flush(0, win_);
    for (auto cell = words.begin(); cell != words.end(); cell += cell_words_) {
      const bool is_whole = std::count(cell, cell + cell_words_, *cell) == cell_words_;
      cells.push_back(is_whole || cell == words.begin() ? *cell : -*cell - 1);
    }
    log_.note("read", {{"serial", serial_}, {"error", error}, {"bytes", cell_words_ * 8}}, start,
              cells);
    if (error != MPI_SUCCESS || reports == 0) return error == MPI_SUCCESS;
    start = log_.begin("repaired", {{"serial", serial_}});
    return noted("repaired", MPIX_Win_repaired(win_, 0), start);
  }

  // The first half of an epoch writes odd cells and counts, and the second writes even ones.
  bool write(int parity) {
    static constexpr long long kOne = 1;
    std::vector<long long> cells(parity, 0);
    for (int cell = 2 - parity; cell < kCells; cell += 2) {
      if (cells.empty() || random_() % 2 == 0) cells.push_back(cell);
    }
    log_.note("begin_write", {{"serial", serial_}}, wall_clock(), cells);
    for (const long long cell : cells) {
      const int error =
          cell == 0 ? MPI_Accumulate(&kOne, 1, MPI_INT64_T, 0, 0, 1, MPI_INT64_T, MPI_SUM, win_)
                    : MPI_Put(stamp_.data(), cell_words_, MPI_INT64_T, 0, cell * cell_words_,
                              cell_words_, MPI_INT64_T, win_);
      if (error != MPI_SUCCESS) return false;
    }
    if (random_() % 40 == 0) {  // long enough for the writes to leave, and a fault to find them
      log_.note("linger", {{"serial", serial_}});
      sleep_for(0.12);
    }
    return true;
  }

  const Log& log_;
  std::mt19937& random_;
  int cell_words_;
  MPI_Win win_;
  long long serial_ = 0;
  std::vector<long long> stamp_;
};

// An epoch that travels in one piece draws a ticket, under either kind of lock.
class Tickets {
 public:
  explicit Tickets(const Log& log) : log_(log), win_(open_mirrored(log, "tickets", 1)) {}

  void draw(int lock_type) {
    const long long one = 1;
    long long ticket = -1;
    const double start = log_.begin("draw");
    int error = MPI_Win_lock(lock_type, 0, 0, win_);
    if (error == MPI_SUCCESS) {
      MPI_Fetch_and_op(&one, &ticket, MPI_INT64_T, 0, 0, MPI_SUM, win_);
      error = MPI_Win_unlock(0, win_);
    }
    log_.note("draw", {{"ticket", ticket}, {"error", error}}, start);
    if (error == MPIX_ERR_LOCK_RECLAIMED) retire_reports();
  }

 private:
  void retire_reports() {
    int reports = 0;
    if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win_) != MPI_SUCCESS) return;
    if (MPIX_Win_reclaim_count(win_, 0, &reports) == MPI_SUCCESS) MPIX_Win_repaired(win_, 0);
    MPI_Win_unlock(0, win_);
  }

  const Log& log_;
  MPI_Win win_;
};

}  // namespace test
