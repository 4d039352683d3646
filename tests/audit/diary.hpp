// A rank's record: a mapped file of 64-bit words, which is current whenever the rank dies.
// record.py reads it.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "harness/check.h"

namespace audit {

using Word = uint64_t;
constexpr Word kNothing = ~Word{0};  // not read, or not yet returned

// Microseconds, comparable between hosts as far as their clocks agree.
inline Word now() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

// What one round of operations read. Each region is given by its least and greatest word.
struct Sight {
  Word entered = kNothing, left = kNothing, count = kNothing;
  Word board_least = kNothing, board_greatest = kNothing;
  Word half_least = kNothing, half_greatest = kNothing;
  Word entered_if_held = kNothing;  // what `entered` must be if the lock was kept since last round
};

// Consecutive rounds of one kind at one target. It ends at the first error or surprising sight, so
// the rounds between `first` and `last` need no record of their own.
struct Burst {
  Word window, target, kind, rounds_per_epoch, first_round;
  Word attempted = 0, saved = 0;
  Word result = kNothing, unlock_result = kNothing;
  Word began = now(), ended = 0;
  Word waiting_since = 0, longest_wait = 0;  // on Diary::running_time()'s clock
  Sight first{}, last{};
};

// Keeps the compiler from moving a store to the record across the calls that it describes.
inline void commit() { std::atomic_signal_fence(std::memory_order_seq_cst); }

class Diary {
 public:
  enum Ending : Word { kUnfinished, kAgreed, kOutcast };

  Diary(const std::string& path, size_t bytes, int rank, int ranks, int machine)
      : capacity_(bytes / sizeof(Word)) {
    const int file = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0644);
    CHECK_MSG(file >= 0 && ftruncate(file, bytes) == 0, "cannot create %s", path.c_str());
    void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(memory != MAP_FAILED);
    close(file);
    header_ = new (memory) Header{Word(rank), Word(ranks), Word(machine), Word(getpid())};
  }

  // Starts the thread that notices this process's own pauses.
  void start_pulse() {
    beat_ = now();
    pulse_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
        const std::lock_guard lock(clock_mutex_);
        const Word time = now();
        stopped_ = stopped_until(time);
        beat_ = time;
        header_->running_time = time - stopped_;
      }
    });
  }

  // A clock that leaves out this process's own pauses, so that waits need no log of the faults.
  Word running_time() const {
    const std::lock_guard lock(clock_mutex_);
    const Word time = now();
    return time - stopped_until(time);
  }

  size_t words_left() const { return capacity_ - header_->used; }
  void finish(Ending ending) { header_->ending = ending; }

  // The entry stays where it is, so it can be brought up to date.
  template <class Entry>
  Entry& add(const Entry& entry) {
    return *static_cast<Entry*>(append(1, &entry, sizeof entry));
  }
  // Adds details to the latest entry.
  void attach(const std::vector<Word>& words) {
    append(2, words.data(), words.size() * sizeof(Word));
  }

 private:
  struct Header {
    Word rank, ranks, machine, pid;
    Word used = 7, running_time = 0, ending = kUnfinished;
  };

  Word stopped_until(Word time) const {
    const auto gap = static_cast<int64_t>(time - beat_);
    return stopped_ + (gap > 250'000 ? gap : 0);
  }

  void* append(Word type, const void* data, size_t bytes) {
    const size_t length = bytes / sizeof(Word);
    CHECK_MSG(length < words_left(), "the record is full after %zu words", capacity_);
    Word* entry = reinterpret_cast<Word*>(header_) + header_->used;
    entry[0] = type << 32 | length;
    if (bytes > 0) memcpy(entry + 1, data, bytes);
    commit();
    header_->used += length + 1;
    commit();
    return entry + 1;
  }

  size_t capacity_;
  Header* header_;
  mutable std::mutex clock_mutex_;  // or a pause could be taken off a time from before it
  Word beat_ = now(), stopped_ = 0;
  std::jthread pulse_;
};

}  // namespace audit
