// One rank's recorded epochs on one window: bursts of rounds, and the census that repairs a target.
#pragma once

#include <mpi-ext.h>

#include <deque>
#include <set>
#include <utility>

#include "audit/report.hpp"
#include "audit/round.hpp"

namespace audit {

struct Plan {
  Kind kind;
  std::vector<int> targets;  // more than one only for kAll
  int rounds_per_epoch;      // 1 makes whole epochs; more are separated by flushes
  int linger_us, rest_us;    // sleeps inside an epoch, and between epochs
  Word until;
};

class Origin {
 public:
  Origin(Diary& diary, int index, MPI_Win win, Word* memory, int rank, int ranks)
      : diary_(diary), index_(index), win_(win), memory_(memory), rank_(rank), peers_(ranks) {}

  // After any error, only a census that succeeds lets this rank write there again.
  bool needs_census(int target) const { return peers_[target].doubtful; }
  bool lost(int target) const { return peers_[target].lost; }

  void burst(const Plan& plan) {
    std::deque<Leg> legs;
    for (int target : plan.targets) {
      Burst& record = open(target, plan.kind, plan.rounds_per_epoch, peers_[target].rounds + 1);
      legs.push_back({record, Round(plan.kind, rank_, target, win_)});
    }
    while (epoch(plan, legs) && now() < plan.until) {
      if (plan.rest_us) usleep(plan.rest_us);
    }
    for (Leg& leg : legs) close(leg.record, leg.result);
  }

  // Records the reports, the common words and the lanes of `origins`; then repairs if it must.
  void census(int target, std::set<int> origins) {
    Burst& record = open(target, kCensus, 1, kCensusRounds + ++censuses_);
    record.attempted = record.first_round;
    record.waiting_since = diary_.running_time();
    int result = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win_);
    if (result == MPI_SUCCESS) {
      result = survey(record, origins);
      record.unlock_result = MPI_Win_unlock(target, win_);
      if (result == MPI_SUCCESS) result = static_cast<int>(record.unlock_result);
    }
    note_wait(record);
    close(record, result);
    peers_[target].doubtful |= std::exchange(ignored_, false);
  }

 private:
  static constexpr Word kCensusRounds = Word{1} << 39;
  struct Peer {
    Word rounds = 0;
    bool doubtful = false, lost = false;
  };
  struct Leg {
    Burst& record;
    Round round;
    int result = MPI_SUCCESS;
  };

  Burst& open(int target, Kind kind, int rounds_per_epoch, Word first_round) {
    return diary_.add(Burst{index_, Word(target), Word(kind), Word(rounds_per_epoch), first_round});
  }

  void close(Burst& record, int result) {
    peers_[record.target].doubtful = result != MPI_SUCCESS;
    peers_[record.target].lost |= result == MPIX_ERR_PROC_FAILED;
    record.ended = now();
    commit();
    record.result = result;
  }

  void note_wait(Burst& record) {
    const auto wait = static_cast<int64_t>(diary_.running_time() - record.waiting_since);
    if (wait > static_cast<int64_t>(record.longest_wait)) record.longest_wait = wait;
    record.waiting_since = 0;
  }

  // Returns whether the burst may go on.
  bool epoch(const Plan& plan, std::deque<Leg>& legs) {
    const int target = plan.targets[0];
    const bool all = plan.kind == kAll;
    for (int step = 0;; step++) {
      for (Leg& leg : legs) {
        leg.record.attempted = ++peers_[leg.record.target].rounds;
        leg.record.waiting_since = diary_.running_time();
      }
      commit();
      if (step == 0) {
        const int type = is_exclusive(plan.kind) ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED;
        const int refusal = all ? MPI_Win_lock_all(0, win_) : MPI_Win_lock(type, target, 0, win_);
        if (refusal != MPI_SUCCESS) {
          // MPI_Win_lock_all is refused for a report on the rank's own window, and has told of it.
          peers_[rank_].doubtful |= all && refusal == MPIX_ERR_LOCK_RECLAIMED;
          for (Leg& leg : legs) leg.result = refusal, leg.record.last = {}, note_wait(leg.record);
          return false;
        }
      }
      for (Leg& leg : legs) leg.round.issue(leg.record.attempted, memory_);
      if (plan.linger_us) usleep(plan.linger_us);
      const auto unlock = [&] {
        return all ? MPI_Win_unlock_all(win_) : MPI_Win_unlock(target, win_);
      };
      const bool last = step + 1 == plan.rounds_per_epoch;
      const int result = last  ? unlock()
                         : all ? MPI_Win_flush_all(win_)
                               : MPI_Win_flush(target, win_);
      bool usual = true;
      for (Leg& leg : legs) usual &= settle(leg, plan.kind, result, step > 0);
      if (last) return usual;
      if (usual) continue;
      const int closing = unlock();
      if (!all) legs[0].record.unlock_result = closing;
      return false;
    }
  }

  // Records how a round ended, and returns whether it read just what the one before implies.
  bool settle(Leg& leg, Kind kind, int result, bool held) {
    Burst& record = leg.record;
    note_wait(record);
    if (kind == kAll && result != MPI_SUCCESS) {
      CHECK_MPI(MPIX_Win_target_error(win_, static_cast<int>(record.target), &result));
    }
    const Sight before = record.last;
    Sight sight = leg.round.sight();
    if (held && before.entered != kNothing) {
      sight.entered_if_held = before.entered + (is_exclusive(kind) ? kUnit : 0);
    }
    record.last = sight;
    leg.result = result;
    if (result != MPI_SUCCESS) return false;
    const bool first = record.attempted == record.first_round;
    if (first) record.first = sight;
    commit();
    record.saved = record.attempted;
    if (sight.entered != sight.left || sight.board_least != sight.board_greatest) return false;
    return first || (sight.half_least == stamp_of(rank_, record.saved - 1) &&
                     sight.half_greatest == sight.half_least &&
                     (sight.count == kNothing || sight.count == before.count + kUnit) &&
                     (sight.entered_if_held == kNothing || sight.entered == sight.entered_if_held));
  }

  int survey(Burst& record, std::set<int>& origins) {
    const int target = static_cast<int>(record.target), ranks = static_cast<int>(peers_.size());
    int reports = 0;
    if (int error = MPIX_Win_reclaim_count(win_, target, &reports)) return error;
    std::vector<Word>& image = image_;
    image.assign(lane_of(ranks), kNothing);
    MPI_Get(image.data(), lane_of(ranks), MPI_UINT64_T, target, 0, lane_of(ranks), MPI_UINT64_T,
            win_);
    if (int error = MPI_Win_flush(target, win_)) return error;
    note_wait(record);
    record.waiting_since = diary_.running_time();

    sum_ = 0;
    for (int origin = 0; origin < ranks; origin++) sum_ += image[lane_of(origin) + kCount];
    std::vector<Word> entry{sum_, Word(reports)};
    for (int report = 0; report < reports; report++)
      origins.insert(describe(win_, target, report, entry));
    append_runs(0, kLanes, entry);
    for (int origin : origins) append_runs(lane_of(origin), lane_of(origin + 1), entry);
    diary_.attach(entry);
    ignored_ = reports > 0 && censuses_ % 3 == 0;  // so the reports must outlive this holder
    if (reports == 0 || ignored_) return MPI_SUCCESS;

    stamps_.assign(kBulk.words, stamp_of(rank_, record.attempted));
    for (Board board : {kFirst, kSecond, kComb, kBulk})
      put_board(stamps_.data(), board, target, win_);
    MPI_Put(&image[kEntered], 1, MPI_UINT64_T, target, kLeft, 1, MPI_UINT64_T, win_);
    MPI_Put(&sum_, 1, MPI_UINT64_T, target, kTotal, 1, MPI_UINT64_T, win_);
    return MPIX_Win_repaired(win_, target);
  }

  // Appends each run of equal words as (start and end, value).
  void append_runs(int start, int end, std::vector<Word>& entry) const {
    for (int next = start + 1; next <= end; next++) {
      if (next < end && image_[next] == image_[start]) continue;
      entry.insert(entry.end(), {Word(start) << 32 | Word(next), image_[start]});
      start = next;
    }
  }

  Diary& diary_;
  Word index_;
  MPI_Win win_;
  Word* memory_;
  int rank_;
  std::vector<Peer> peers_;
  Word censuses_ = 0, sum_ = 0;
  bool ignored_ = false;
  std::vector<Word> image_, stamps_;  // a census's buffers, which must last until its unlock
};

}  // namespace audit
