// One window, with a slot for each route that ends here, and this rank's epochs on others' slots.
// Only its origin writes a slot and nobody retires a report, so every byte can be predicted.
#pragma once

#include "audit/cargo/goods.hpp"
#include "audit/job.hpp"
#include "audit/report.hpp"

namespace audit::cargo {

class Hold {
 public:
  enum Memory { kAllocated, kAllocMem, kHeap, kDynamic };

  Hold(Carrier& carrier, int index) : carrier_(carrier), index_(index), bases_(carrier.ranks) {
    create();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, carrier.rank, 0, win_);
    memset(memory_, kGuard, bytes());
    for (int route = 0; route < kRoutes; route++) {
      fill(memory_ + slot_at(route), 0, carrier.words,
           stamp_of(carrier.source(route), index, route, 0));
      lanes_[route].image.resize(carrier.words * 8);
      fill(lanes_[route].image.data(), 0, carrier.words, stamp_of(carrier.rank, index, route, 0));
    }
    MPI_Win_unlock(carrier.rank, win_);
    MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
  }

  // After an error, only a survey that succeeds lets this rank write there again.
  void epoch(int route) {
    Lane& lane = lanes_[route];
    if (lane.lost && carrier_.below(50)) return;
    Trip& trip = carrier_.diary.add(plan(route));
    const int target = static_cast<int>(trip.peer);
    // Nobody takes an exclusive lock on the dynamic window, as MPI_MODE_NOCHECK asks.
    const bool exclusive = index_ != kDynamic && carrier_.below(2);
    const int assertion = index_ == kDynamic && carrier_.below(2) ? MPI_MODE_NOCHECK : 0;
    const int type = exclusive ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED;
    int result = timed(trip, [&] { return MPI_Win_lock(type, target, assertion, win_); });
    if (result == MPI_SUCCESS) result = trip.kind == kSurvey ? survey(trip) : transfer(trip);
    trip.end(result);
    lane.doubtful = result != MPI_SUCCESS;
    lane.lost = result == MPIX_ERR_PROC_FAILED;
    if (lane.doubtful) usleep(1000);
  }

  // Only an expelled rank cannot ask about its own window.
  int ask_own() {
    int reports = 0;
    return MPIX_Win_reclaim_count(win_, carrier_.rank, &reports);
  }

  // Records this rank's own memory; with `locked`, under its lock and with the reports.
  void dump(bool locked) {
    int reports = 0;
    std::vector<Word> described;
    if (locked) {
      int result = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, carrier_.rank, 0, win_);
      if (result == MPIX_ERR_LOCK_RECLAIMED) {
        CHECK_MPI(ask_own());
        result = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, carrier_.rank, 0, win_);
      }
      CHECK_MPI(result);
      CHECK_MPI(list_reports(carrier_.rank, reports, described));
    }
    for (int route = 0; route < kRoutes; route++) {
      Trip& trip = carrier_.diary.add(trip_for(kDump, route, carrier_.rank));
      trip.number = carrier_.source(route);
      if (locked) trip.reports = reports;
      carrier_.diary.attach(runs_of(memory_ + slot_at(route), 0, carrier_.words));
      carrier_.diary.attach(described);
      trip.end(guards_stand() ? MPI_SUCCESS : MPI_ERR_OTHER);
    }
    if (locked) CHECK_MPI(MPI_Win_unlock(carrier_.rank, win_));
  }

  bool guards_stand() const {
    for (int route = 0; route <= kRoutes; route++) {
      const char* start = route ? memory_ + slot_at(route - 1) + carrier_.words * 8 : memory_;
      const char* end = memory_ + (route < kRoutes ? slot_at(route) : bytes());
      if (std::count(start, end, kGuard) != end - start) return false;
    }
    return true;
  }

  void spoil() { memset(memory_, 0xdd, bytes()); }
  void free() { CHECK_MPI(MPI_Win_free(&win_)); }

 private:
  static constexpr char kGuard = 0x5a;
  struct Lane {
    std::vector<char> image;  // what the slot holds, from which sums are worked out
    Word number = 0;
    bool doubtful = false, lost = false;
  };

  // A slot at an odd address takes no accumulates.
  bool is_odd(int route) const { return (index_ + route) % 3 == 0; }
  Word slot_at(int route) const {
    return route * (carrier_.words * 8 + 128) + 40 + (is_odd(route) ? 3 + index_ : 0);
  }
  Word bytes() const { return kRoutes * (carrier_.words * 8 + 128); }

  void create() {
    const auto size = static_cast<MPI_Aint>(bytes());
    if (index_ == kAllocated) {
      MPI_Win_allocate(size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory_, &win_);
      return;
    }
    if (index_ == kAllocMem) {
      MPI_Alloc_mem(size, MPI_INFO_NULL, &memory_);
    } else {
      block_.resize(size);
      memory_ = block_.data();
    }
    if (index_ == kDynamic) {
      MPI_Aint base = 0;
      MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win_);
      MPI_Win_attach(win_, memory_, size);
      MPI_Get_address(memory_, &base);
      MPI_Allgather(&base, 1, MPI_AINT, bases_.data(), 1, MPI_AINT, MPI_COMM_WORLD);
      return;
    }
    if (index_ == kHeap) carrier_.diary.start_pulse();
    MPI_Win_create(memory_, size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win_);
    CHECK(is_shared(memory_ + size / 2) == (index_ == kAllocMem));
  }

  Trip trip_for(Kind kind, int route, int peer) const {
    Trip trip{kind, Word(index_), Word(route), Word(peer)};
    trip.to = carrier_.words;
    trip.slot_at = bases_[peer] + slot_at(route);
    return trip;
  }

  Trip plan(int route) {
    Trip trip = trip_for(kSurvey, route, carrier_.target(route));
    if (lanes_[route].doubtful || carrier_.below(16) == 0) return trip;
    constexpr std::array kKinds{kPut, kGet, kPut, kGet, kAdd, kFetchAdd};
    trip.kind = kKinds[carrier_.below(is_odd(route) ? 4 : 6)];
    trip.number = ++lanes_[route].number;
    const Word length = carrier_.length(), spare = carrier_.words - length;
    trip.from = std::clamp(carrier_.below(spare * 2 + 1), spare / 2, spare / 2 + spare) - spare / 2;
    trip.to = trip.from + length;
    return trip;
  }

  template <class Call>
  int timed(Trip& trip, Call call) {
    trip.waiting_since = carrier_.diary.running_time();
    const int result = call();
    const auto wait = static_cast<int64_t>(carrier_.diary.running_time() - trip.waiting_since);
    trip.longest_wait = std::max<int64_t>(trip.longest_wait, wait);
    trip.waiting_since = 0;
    return result;
  }

  void issue(const Trip& trip) {
    const int count = static_cast<int>(trip.to - trip.from), target = static_cast<int>(trip.peer);
    const auto at = static_cast<MPI_Aint>(trip.slot_at + trip.from * 8);
    const MPI_Datatype type = MPI_UINT64_T;
    if (trip.kind == kPut) {
      MPI_Put(out_.data, count, type, target, at, count, type, win_);
    } else if (trip.kind == kAdd) {
      MPI_Accumulate(out_.data, count, type, target, at, count, type, MPI_SUM, win_);
    } else if (trip.kind == kFetchAdd) {
      MPI_Get_accumulate(out_.data, count, type, in_.data, count, type, target, at, count, type,
                         MPI_SUM, win_);
    } else {
      MPI_Get(in_.data, count, type, target, at, count, type, win_);
    }
  }

  int transfer(Trip& trip) {
    const int target = static_cast<int>(trip.peer);
    const bool writes = trip.kind != kGet, reads = trip.kind >= kFetchAdd;
    const bool sums = writes && trip.kind != kPut;
    const Word stamp = stamp_of(carrier_.rank, index_, trip.route, trip.number);
    char* image = lanes_[trip.route].image.data() + trip.from * 8;
    if (reads) in_.prepare(carrier_, trip.from, trip.to, kUnread, !sums);
    if (writes) out_.prepare(carrier_, trip.from, trip.to, stamp, !sums);
    for (Word at = 0; sums && at < (trip.to - trip.from) * 8; at += 8) {
      store(out_.data + at, load(out_.data + at) - load(image + at));
    }
    const Word shape = carrier_.below(8);
    trip.unlock_result = timed(trip, [&] {
      issue(trip);
      if (shape == 0) usleep(carrier_.below(3000));
      if (shape == 1 && MPI_Win_flush_local(target, win_) == MPI_SUCCESS && writes) out_.spoil();
      if (shape == 2 || shape == 3) trip.flush_result = MPI_Win_flush(target, win_);
      commit();
      return MPI_Win_unlock(target, win_);
    });
    if (reads) carrier_.diary.attach(runs_of(in_.data, trip.from, trip.to));
    if (writes) fill(image, trip.from, trip.to, stamp);
    return static_cast<int>(trip.unlock_result);
  }

  int list_reports(int target, int& reports, std::vector<Word>& described) {
    const int result = MPIX_Win_reclaim_count(win_, target, &reports);
    for (int report = 0; result == MPI_SUCCESS && report < reports; report++) {
      describe(win_, target, report, described);
    }
    return result;
  }

  int survey(Trip& trip) {
    const int target = static_cast<int>(trip.peer);
    int reports = 0;
    std::vector<Word> described;
    in_.prepare(carrier_, 0, trip.to, kUnread);
    const int result = timed(trip, [&] {
      const int listed = list_reports(target, reports, described);
      if (listed == MPI_SUCCESS) issue(trip);
      trip.unlock_result = MPI_Win_unlock(target, win_);
      return listed == MPI_SUCCESS ? static_cast<int>(trip.unlock_result) : listed;
    });
    carrier_.diary.attach(runs_of(in_.data, 0, trip.to));
    if (result != MPI_SUCCESS) return result;
    trip.reports = reports;
    carrier_.diary.attach(described);
    memcpy(lanes_[trip.route].image.data(), in_.data, trip.to * 8);
    return result;
  }

  Carrier& carrier_;
  int index_;
  std::vector<MPI_Aint> bases_;
  std::vector<char> block_;
  char* memory_ = nullptr;
  MPI_Win win_ = MPI_WIN_NULL;
  std::array<Lane, kRoutes> lanes_;
  Crate in_, out_;
};

}  // namespace audit::cargo
