// What one thread writes and reads back in its own lane at one target.
#pragma once

#include <random>

#include "audit/programs/ambush.hpp"
#include "audit/programs/field.hpp"

namespace audit {

inline void keep_first(int& error, int result) { error = error ? error : result; }

class Lane {
 public:
  Lane(Notes& notes, const Field& field, int at_target, int thread)
      : target(at_target),
        number(field.me * field.threads + thread),
        notes_(notes),
        field_(field),
        words_(field.shapes.words),
        note_(notes.add(kLane, {Word(field.index), Word(field.members[target]), number})) {}

  // Starts a round of operations, which stays open until saved() or failed().
  int issue(std::mt19937_64& random, Ambush* ambush) {
    verb_ = Verb(random() % kVerbs);
    if (verb_ == kStore && !field_.direct(target)) verb_ = kPut;
    adds = writes() && random() % 3;
    count_ = kNothing;
    got_.assign(verb_ >= kSwap ? field_.shapes.lane_words() : 0, kNothing);
    note_.facts[kAttempted] += writes();
    note_.facts[kAdding] = adds;
    commit();
    sent_.resize(words_);
    for (int i = 0; i < words_; i++) sent_[i] = stamp(key(), i, round());
    MPI_Request request = MPI_REQUEST_NULL;
    if (ambush) ambush->lay();
    int error = transfer(request);
    const int add_error = adds ? add(random() % 2) : 0;
    operation_failed = add_error || (error && verb_ != kStore);
    keep_first(error, add_error);
    if (request != MPI_REQUEST_NULL) {
      keep_first(error, await(request, random() % 2));
    } else if (random() % 8 == 0) {
      keep_first(error, random() % 2 || field_.threads > 1 ? MPI_Win_flush_local(target, field_.win)
                                                           : MPI_Win_flush_local_all(field_.win));
    } else {
      return error;
    }
    if (!error) std::ranges::fill(sent_, kNothing);  // the buffer is the program's again
    return error;
  }

  void saved() {
    if (!got_.empty() || count_ != kNothing) look();
    if (writes()) note_.facts[kSaved] = round();
    note_.facts[kAdded] += adds;
    note_.facts[kAdding] = 0;
    commit();
  }

  void failed(int error) {
    if (error != MPIX_ERR_LOCK_RECLAIMED) note_.facts[kUnsure] += adds;
    note_.facts[kAdding] = 0;
    commit();
  }

  bool writes() const { return verb_ <= kSwap; }
  bool only_stores() const { return verb_ == kStore && !adds; }
  Word round() const { return note_.facts[kAttempted]; }

  const int target;
  const Word number;
  bool adds = false;
  bool operation_failed = false;  // in its own call, and not in a wait for it
  std::atomic<bool> busy = false;

 private:
  enum Verb { kPut, kPieces, kRput, kReplace, kRreplace, kStore, kSwap, kGet, kRget, kVerbs };
  enum Fact { kAttempted = 3, kSaved, kAdded, kUnsure, kAdding };

  Word key() const { return field_.key(target, number); }
  Word offset(int i) const { return 1 + field_.shapes.offset(field_.shape_of(number), i); }
  MPI_Aint at(Word word) const { return field_.at(target, field_.start_of(number) + word); }

  int transfer(MPI_Request& request) {
    MPI_Datatype word = MPI_UINT64_T, shape = field_.shapes.types[field_.shape_of(number)];
    MPI_Win win = field_.win;
    const Word* sent = sent_.data();
    const int all = static_cast<int>(got_.size());
    int error = 0;
    switch (verb_) {
      case kPieces:
        if (words_ > 1024) return MPI_Put(sent, words_, word, target, at(1), 1, shape, win);
        for (int i = 0; i < words_ && !error; i++) {
          error = MPI_Put(sent + i, 1, word, target, at(offset(i)), 1, word, win);
        }
        return error;
      case kRput:
        return MPI_Rput(sent, words_, word, target, at(1), 1, shape, win, &request);
      case kReplace:
        return MPI_Accumulate(sent, words_, word, target, at(1), 1, shape, MPI_REPLACE, win);
      case kRreplace:
        return MPI_Raccumulate(sent, words_, word, target, at(1), 1, shape, MPI_REPLACE, win,
                               &request);
      case kStore:
        for (int i = 0; i < words_; i++) {
          field_.direct(target)[field_.start_of(number) + offset(i)] = sent[i];
        }
        return MPI_Win_sync(win);
      case kSwap:
        std::ranges::fill(got_, 0);
        return MPI_Get_accumulate(sent, words_, word, &got_[1], 1, shape, target, at(1), 1, shape,
                                  MPI_REPLACE, win);
      case kGet:
        return MPI_Get(got_.data(), all, word, target, at(0), all, word, win);
      case kRget:
        return MPI_Rget(got_.data(), all, word, target, at(0), all, word, win, &request);
      default:
        return MPI_Put(sent, words_, word, target, at(1), 1, shape, win);
    }
  }

  int add(bool fetching) {
    const auto sum_at = [&](MPI_Aint where) {
      return MPI_Accumulate(&kUnit, 1, MPI_UINT64_T, target, where, 1, MPI_UINT64_T, MPI_SUM,
                            field_.win);
    };
    int error = sum_at(field_.at(target, kTotal));
    keep_first(error, fetching ? MPI_Fetch_and_op(&kUnit, &count_, MPI_UINT64_T, target, at(0),
                                                  MPI_SUM, field_.win)
                               : sum_at(at(0)));
    return error;
  }

  static int await(MPI_Request& request, bool polling) {
    for (int done = 0, tries = 0; polling && tries < 20; tries++) {
      const int error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
      if (error || done) return error;
    }
    return MPI_Wait(&request, MPI_STATUS_IGNORE);
  }

  // Notes what was read, unless it is just what the last noted sight and the saved rounds imply.
  void look() {
    const auto& facts = note_.facts;
    Word least = kNothing, greatest = 0, gaps = 0;
    if (!writes()) count_ = got_[0];
    for (int i = 0; i < words_ && !got_.empty(); i++) {
      const Word seen = round_of(key(), i, std::exchange(got_[offset(i)], 0));
      least = std::min(least, seen);
      greatest = std::max(greatest, seen);
    }
    for (size_t i = 1; i < got_.size(); i++) gaps |= got_[i];
    bool news = !got_.empty() && (least != facts[kSaved] || greatest != least || gaps);
    if (count_ != kNothing) {
      const std::pair standing{count_ - facts[kAdded] * kUnit, facts[kUnsure]};
      news |= std::exchange(standing_, standing) != standing;
    }
    if (!news) return;
    notes_.add(kSight,
               {facts[0], facts[1], number, facts[kSaved], round() - writes(), facts[kAdded],
                facts[kUnsure], count_},
               got_.empty() ? std::vector<Word>{} : std::vector{least, greatest, gaps});
  }

  Notes& notes_;
  const Field& field_;
  int words_;
  Note& note_;
  Verb verb_ = kPut;
  std::vector<Word> sent_, got_;
  Word count_ = kNothing;
  std::pair<Word, Word> standing_{0, 0};
};

}  // namespace audit
