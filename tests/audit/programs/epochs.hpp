// The epochs that one rank has open on a window. Its threads join each other's, and whichever call
// completes an epoch's operations settles them for all.
#pragma once

#include <memory>

#include "audit/programs/census.hpp"

namespace audit {

struct Epoch {
  enum Mode { kExclusive, kShared, kAll, kCensus };
  struct Round {
    Lane* lane;
    Word flushes_before;  // that had ended when it began
    bool open = true;
  };
  // The flushes that overlap a round, from its start to an error: those that had not ended by the
  // one, and had begun by the other.
  struct Debt {
    int error, target;
    Word ended_before, begun_by;
  };
  struct Save {
    int target;
    Word begun, ended;  // its flush's places in the two counts
  };

  // MPI_Win_unlock_all fails only where an operation did, so not for a plain store.
  void must_repeat(int error, const Round& round) {
    if (mode != kAll || round.lane->operation_failed) return keep_first(first_error, error);
    if (!error || round.lane->only_stores()) return;
    debts.push_back({error, round.lane->target, round.flushes_before, flushes_begun});
  }

  // Nor for one that was accepted, and that another thread's flush saved before its wait failed.
  void collect_debts() {
    for (const Debt& debt : debts) {
      const auto excuses = [&](const Save& save) {
        return save.target == debt.target && save.ended > debt.ended_before &&
               save.begun <= debt.begun_by;
      };
      if (std::ranges::none_of(saves, excuses)) keep_first(first_error, debt.error);
    }
  }

  Mode mode;
  int target;  // of the lock, and of the guard
  Word id;
  bool guarded = false, joinable = false;
  int threads = 1, first_error = 0;
  Word adds = 0, flushes_begun = 0, flushes_ended = 0;
  std::array<Word, 2> before{}, after{};  // the token and the total
  std::vector<Round> rounds{};
  std::vector<Debt> debts{};
  std::vector<Save> saves{};
};

class Epochs {
 public:
  Epochs(Notes& notes, const Field& on) : field(on), notes_(notes) {}

  // Gives null, and no error, if another thread's epoch is in the way.
  Epoch* enter(const Epoch& wanted, int& error) {
    std::unique_lock lock(mutex_);
    const int key = wanted.mode == Epoch::kAll || open_.contains(kEvery) ? kEvery : wanted.target;
    if (const auto found = open_.find(key); found != open_.end()) {
      if (!found->second.joinable || wanted.mode == Epoch::kCensus) return nullptr;
      found->second.threads++;
      return &found->second;
    }
    if (key == kEvery && !open_.empty()) return nullptr;
    Epoch& epoch = open_.emplace(key, wanted).first->second;
    lock.unlock();
    if (epoch.mode == Epoch::kCensus) {
      error = Census(field, epoch.target).take(notes_, false);
    } else if (error = take_lock(epoch); !error) {
      if (epoch.guarded) epoch.first_error = guard(epoch, epoch.id, epoch.before);
      lock.lock();
      epoch.joinable = true;
      return &epoch;
    }
    if (error) note_failure(epoch, error, error, {});
    lock.lock();
    open_.erase(key);
    return nullptr;
  }

  int issue(Epoch& epoch, Lane& lane, std::mt19937_64& random, Ambush* ambush) {
    lane.busy = true;
    std::unique_lock lock(mutex_);
    const Word ended = epoch.flushes_ended;
    lock.unlock();
    const int error = lane.issue(random, ambush);
    lock.lock();
    epoch.rounds.push_back({&lane, ended});
    epoch.adds += lane.adds;
    epoch.must_repeat(error, epoch.rounds.back());
    return error;
  }

  int flush(Epoch& epoch, int target, bool all) {
    std::unique_lock lock(mutex_);
    const size_t covered = epoch.rounds.size();
    const Word begun = ++epoch.flushes_begun;
    lock.unlock();
    const int error = all ? MPI_Win_flush_all(field.win) : MPI_Win_flush(target, field.win);
    lock.lock();
    epoch.flushes_ended++;
    for (int each = 0; epoch.mode == Epoch::kAll && each < std::ssize(field.members); each++) {
      const bool saved = all ? !error || !error_at(each) : !error && each == target;
      if (saved) epoch.saves.push_back({each, begun, epoch.flushes_ended});
    }
    for (size_t i = 0; i < covered; i++) {
      Epoch::Round& round = epoch.rounds[i];
      if (!round.open || (!all && round.lane->target != target)) continue;
      if (!all) epoch.must_repeat(error, round);
      if (!error || (all && !error_at(round.lane->target))) settle(round, 0);
    }
    if (!all && epoch.mode != Epoch::kAll) keep_first(epoch.first_error, error);
    return error;
  }

  // The last thread to leave unlocks.
  int leave(Epoch& epoch, bool in_two_calls) {
    std::unique_lock lock(mutex_);
    epoch.joinable = false;
    if (--epoch.threads > 0) return 0;
    epoch.collect_debts();
    lock.unlock();
    if (epoch.guarded) keep_first(epoch.first_error, guard(epoch, 0, epoch.after));
    const bool all = epoch.mode == Epoch::kAll;
    if (!all && in_two_calls) MPIX_Win_unlock_begin(epoch.target, field.win);
    const int error = all ? MPI_Win_unlock_all(field.win) : MPI_Win_unlock(epoch.target, field.win);
    lock.lock();
    std::vector<Word> failed;
    for (Epoch::Round& round : epoch.rounds) {
      if (!round.open) continue;
      const Lane& lane = *round.lane;
      const int result = error && all ? error_at(lane.target) : error;
      if (result) {
        failed.insert(failed.end(), {Word(field.members[lane.target]), lane.number,
                                     lane.writes() ? lane.round() : 0, Word(result)});
      }
      settle(round, result);
    }
    if (error || epoch.first_error) note_failure(epoch, epoch.first_error, error, failed);
    if (!error && epoch.guarded) note_guard(epoch);
    open_.erase(all ? kEvery : epoch.target);
    return error;
  }

  const Field& field;

 private:
  static constexpr int kEvery = -1;

  int take_lock(const Epoch& epoch) const {
    if (epoch.mode == Epoch::kAll) return MPI_Win_lock_all(0, field.win);
    const int type = epoch.mode == Epoch::kExclusive ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED;
    return MPI_Win_lock(type, epoch.target, 0, field.win);
  }

  // An exclusive holder keeps its epoch's id in the token. Other holders only look.
  int guard(const Epoch& epoch, const Word& token, std::array<Word, 2>& seen) const {
    static constexpr Word kNone = 0;
    MPI_Op op = epoch.mode == Epoch::kExclusive ? MPI_REPLACE : MPI_NO_OP;
    int error = MPI_Fetch_and_op(token ? &token : &kNone, seen.data(), MPI_UINT64_T, epoch.target,
                                 field.at(epoch.target, kToken), op, field.win);
    keep_first(error, MPI_Fetch_and_op(&kNone, &seen[1], MPI_UINT64_T, epoch.target,
                                       field.at(epoch.target, kTotal), MPI_NO_OP, field.win));
    return error;
  }

  int error_at(int target) const {
    int error = 0;
    CHECK_MPI(MPIX_Win_target_error(field.win, target, &error));
    return error;
  }

  static void settle(Epoch::Round& round, int error) {
    error ? round.lane->failed(error) : round.lane->saved();
    round.open = false;
    round.lane->busy = false;
  }

  void note_failure(const Epoch& epoch, int first, int last, const std::vector<Word>& rounds) {
    notes_.add(kFailure,
               {Word(field.index), Word(field.members[epoch.target]), epoch.mode, epoch.id,
                Word(first), Word(last)},
               rounds);
  }

  void note_guard(const Epoch& epoch) {
    const bool alone = epoch.mode == Epoch::kExclusive;
    const Word others = epoch.after[1] - epoch.before[1] - epoch.adds * kUnit;
    const bool kept =
        alone ? epoch.after[0] == epoch.id && !others : epoch.after[0] == epoch.before[0];
    if (kept && (!epoch.before[0] || !tokens_found_.insert(epoch.before[0]).second)) return;
    notes_.add(kGuard, {Word(field.index), Word(field.members[epoch.target]), epoch.mode, epoch.id,
                        epoch.before[0], epoch.after[0], others});
  }

  Notes& notes_;
  std::mutex mutex_;
  std::map<int, Epoch> open_;
  std::set<Word> tokens_found_;
};

}  // namespace audit
