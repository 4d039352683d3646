// Contents in which every word tells which transfer wrote it, and the record of a transfer.
// goods.py reads both.
#pragma once

#include <cmath>
#include <random>

#include "audit/diary.hpp"

namespace audit::cargo {

constexpr int kWindows = 4, kRoutes = 3;
constexpr Word kMessages = kWindows, kSums = kWindows + 1;  // in place of a window's index
constexpr Word kUnread = Word{1} << 63;                     // the stamp of a buffer before a read
constexpr Word kPerStamp = 0x9e3779b97f4a7c15, kPerWord = 0xd1b54a32d192ed03;
constexpr Word kInverse = 0xf1de83e19937733d;
static_assert(kPerStamp * kInverse == 1);

constexpr Word stamp_of(Word origin, Word window, Word route, Word number) {
  return (origin + 1) << 40 | window << 36 | route << 32 | number;
}

// A word that is stale, shifted or meant for another place decodes to the wrong stamp.
constexpr Word word_of(Word stamp, Word index) { return stamp * kPerStamp + index * kPerWord; }

inline Word load(const char* at) {
  Word word = 0;
  memcpy(&word, at, sizeof word);
  return word;
}
inline void store(char* at, Word word) { memcpy(at, &word, sizeof word); }

// `data` is where word `from` lies.
inline void fill(char* data, Word from, Word to, Word stamp) {
  for (Word index = from; index < to; index++, data += 8) store(data, word_of(stamp, index));
}

// Gives each run of words with one stamp as (end, stamp).
inline std::vector<Word> runs_of(const char* data, Word from, Word to) {
  std::vector<Word> runs;
  for (Word index = from; index < to; index++, data += 8) {
    const Word word = load(data);
    if (runs.empty() || word != word_of(runs.back(), index)) {
      if (!runs.empty()) runs[runs.size() - 2] = index;
      const bool noise = runs.size() == 200;
      runs.insert(runs.end(), {to, noise ? kNothing : (word - index * kPerWord) * kInverse});
      if (noise) break;
    }
  }
  return runs;
}

enum Kind : Word {
  kPut,
  kAdd,
  kFetchAdd,
  kGet,
  kSurvey,
  kDump,
  kSend,
  kReceive,
  kSum,
  kFork,
  kTold
};

// One epoch, message or other event. What it read is attached.
struct Trip {
  Word kind, window = 0, route = 0, peer = 0, number = 0, from = 0, to = 0;
  Word flush_result = kNothing, unlock_result = kNothing, result = kNothing;
  Word reports = kNothing, slot_at = 0;
  Word began = now(), ended = 0, waiting_since = 0, longest_wait = 0;

  void end(int outcome) {
    ended = now();
    commit();
    result = outcome;
  }
};

// What the parts of the workload share.
struct Carrier {
  Diary& diary;
  int rank, ranks;
  Word words;  // in a slot, and in the longest message
  std::mt19937_64 random;

  // A route leads to the next rank, to a nearby machine, or far away.
  int step(int route) const {
    return 1 + (route == 0 ? 0 : route == 1 ? 3 : ranks / 2) % (ranks - 1);
  }
  int target(int route) const { return (rank + step(route)) % ranks; }
  int source(int route) const { return (rank + ranks - step(route)) % ranks; }

  Word below(Word limit) { return random() % limit; }
  // From 6 KiB up, with each doubling as likely as the next.
  Word length() {
    std::uniform_real_distribution<> exponent(std::log(768), std::log(words));
    return static_cast<Word>(std::exp(exponent(random)));
  }
};

// Room for a transfer, at a new alignment each time.
class Crate {
 public:
  char* prepare(Carrier& carrier, Word from, Word to, Word stamp, bool odd = true) {
    room_.resize(std::max<size_t>(room_.size(), (to - from) * 8 + 64));
    data = room_.data() + (odd ? carrier.below(64) : carrier.below(8) * 8);
    fill(data, from, to, stamp);
    bytes_ = (to - from) * 8;
    return data;
  }
  // For a buffer that MPI has given back, and must not read again.
  void spoil() { memset(data, 0xee, bytes_); }

  char* data = nullptr;

 private:
  std::vector<char> room_;
  size_t bytes_ = 0;
};

}  // namespace audit::cargo
