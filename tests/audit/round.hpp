// The layout of every window, and one round of operations on it. record.py repeats the layout.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <array>

#include "audit/diary.hpp"

namespace audit {

// An exclusive round adds to kEntered first and to kLeft last, and covers one board with its stamp.
// Every round stamps one half of its origin's lane, and adds to that lane's count and to kTotal.
constexpr int kEntered = 0, kLeft = 1, kTotal = 2, kGap = 3;
struct Board {
  int start, words, stride;
};
constexpr Board kFirst{4, 8, 1}, kSecond{12, 8, 1}, kComb{20, 8, 2}, kBulk{36, 6000, 1};
constexpr int kLanes = kBulk.start + kBulk.words, kLaneWords = 8, kHalfWords = 3, kCount = 6;
constexpr Word kUnit = 0x0101010101010101;  // changes every byte, so that a torn sum shows

constexpr int lane_of(int origin) { return kLanes + origin * kLaneWords; }
constexpr Word stamp_of(int origin, Word round) { return Word(origin + 1) << 40 | round; }

enum Kind { kPlain, kFetching, kStrided, kLarge, kDirect, kShared, kSharedLarge, kAll, kCensus };
constexpr bool is_exclusive(Kind kind) { return kind <= kDirect || kind == kCensus; }

inline MPI_Datatype comb_type() {
  static MPI_Datatype type = [] {
    MPI_Datatype made;
    MPI_Type_vector(kComb.words, 1, kComb.stride, MPI_UINT64_T, &made);
    MPI_Type_commit(&made);
    return made;
  }();
  return type;
}

inline void put_board(const Word* stamps, Board board, int target, MPI_Win win) {
  const bool dense = board.stride == 1;
  MPI_Put(stamps, board.words, MPI_UINT64_T, target, board.start, dense ? board.words : 1,
          dense ? MPI_UINT64_T : comb_type(), win);
}

// The buffers of one round at one target. Errors are left to the flush or unlock that ends it.
class Round {
 public:
  Round(Kind kind, int origin, int target, MPI_Win win)
      : kind_(kind), origin_(origin), target_(target), win_(win) {}

  // `memory` is the rank's own window, which kDirect uses without MPI.
  void issue(Word round, Word* memory) {
    const int mine = lane_of(origin_) + round % 2 * kHalfWords;
    const int other = lane_of(origin_) + (round + 1) % 2 * kHalfWords;
    std::fill_n(stamps_.begin(), written().words, stamp_of(origin_, round));
    std::fill_n(board_.begin(), read().words, kNothing);
    half_.fill(kNothing);
    doors_.fill(kNothing);
    count_ = kNothing;
    if (kind_ == kDirect) return store(memory, mine, other);

    if (is_exclusive(kind_)) {
      add(kEntered, &doors_[0]);
      write_board(round);
    } else {
      MPI_Get(doors_.data(), 2, MPI_UINT64_T, target_, kEntered, 2, MPI_UINT64_T, win_);
    }
    MPI_Put(stamps_.data(), kHalfWords, MPI_UINT64_T, target_, mine, kHalfWords, MPI_UINT64_T,
            win_);
    add(lane_of(origin_) + kCount, &count_);
    add(kTotal, nullptr);
    if (kind_ == kStrided) {  // it always fails, so it must change nothing and be in no report
      MPI_Compare_and_swap(&kUnit, &kNothing, &unswapped_, MPI_UINT64_T, target_, kGap, win_);
    }
    MPI_Get(half_.data(), kHalfWords, MPI_UINT64_T, target_, other, kHalfWords, MPI_UINT64_T, win_);
    const bool dense = read().stride == 1;
    MPI_Get(board_.data(), read().words, MPI_UINT64_T, target_, read().start,
            dense ? read().words : 1, dense ? MPI_UINT64_T : comb_type(), win_);
    if (is_exclusive(kind_)) add(kLeft, &doors_[1]);
  }

  Sight sight() const {
    const auto board = std::minmax_element(board_.begin(), board_.begin() + read().words);
    const auto half = std::minmax_element(half_.begin(), half_.end());
    return {doors_[0], doors_[1], count_, *board.first, *board.second, *half.first, *half.second};
  }

 private:
  Board written() const {
    return kind_ == kPlain ? kSecond : kind_ == kStrided ? kComb : kind_ == kLarge ? kBulk : kFirst;
  }
  Board read() const {
    if (kind_ == kSharedLarge) return kBulk;
    if (kind_ == kLarge) return kComb;
    return kind_ == kFetching || kind_ == kDirect ? kSecond : kFirst;
  }

  void write_board(Word round) {
    const Board board = written();
    if (kind_ != kLarge || round % 2 == 0) return put_board(stamps_.data(), board, target_, win_);
    MPI_Accumulate(stamps_.data(), board.words, MPI_UINT64_T, target_, board.start, board.words,
                   MPI_UINT64_T, MPI_REPLACE, win_);
  }

  void add(int word, Word* old) {
    if (old && kind_ != kPlain && kind_ != kShared) {
      MPI_Fetch_and_op(&kUnit, old, MPI_UINT64_T, target_, word, MPI_SUM, win_);
    } else {
      MPI_Accumulate(&kUnit, 1, MPI_UINT64_T, target_, word, 1, MPI_UINT64_T, MPI_SUM, win_);
    }
  }

  void store(Word* memory, int mine, int other) {
    const auto add = [memory](int word) { return std::atomic_ref(memory[word]).fetch_add(kUnit); };
    doors_[0] = add(kEntered);
    std::copy_n(stamps_.begin(), kFirst.words, memory + kFirst.start);
    std::copy_n(stamps_.begin(), kHalfWords, memory + mine);
    count_ = add(lane_of(origin_) + kCount);
    add(kTotal);
    std::copy_n(memory + other, kHalfWords, half_.begin());
    std::copy_n(memory + kSecond.start, kSecond.words, board_.begin());
    doors_[1] = add(kLeft);
  }

  Kind kind_;
  int origin_, target_;
  MPI_Win win_;
  std::array<Word, kBulk.words> stamps_, board_;
  std::array<Word, kHalfWords> half_;
  std::array<Word, 2> doors_;
  Word count_ = kNothing, unswapped_ = 0;
};

}  // namespace audit
