// Where a queue keeps what in its mirrored window. Checkpoint folders store this, so a change needs
// a new Header::kFormat. docs/internals/queue-design.md has the reasons.
//
//   Header | for each 64 tasks: Masks, then each task's Stamp and result | a Seat for each rank
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"
#include "base/scramble.hpp"

namespace tidelock::protocol::queue {

using Task = std::int64_t;
using Word = std::uint64_t;  // the unit that is written wholly or not at all

inline constexpr std::int64_t kWordBytes = sizeof(Word);

// What stands for a job, from its number in the checkpoint folder. That is 0 without one.
constexpr Word job_word(std::uint32_t number) { return scramble(number) | 1; }

// Who last claimed a task or began to record its result. No value ever returns, so a
// compare-and-swap from what a survey saw fails if anybody has acted since.
struct Stamp {
  static constexpr Word kSeal = Word{1} << 63;

  static Stamp of_claim(Rank rank, Word serial) { return {(serial * kMostRanks + rank) & ~kSeal}; }
  // Its rank alone may write the result.
  static Stamp of_seal(Rank rank, Word job) { return {of_claim(rank, job).word | kSeal}; }

  Rank rank() const { return static_cast<Rank>(word % kMostRanks); }
  bool is_seal_in(Word job) const { return *this == of_seal(rank(), job); }

  friend bool operator==(Stamp, Stamp) = default;

  Word word = 0;
};

struct Header {
  static constexpr Word kFormat = 0x3145'5545'5551'4c54;  // "TLQUEUE1"

  // For `closed`. The first is only for jobs without teams.
  static constexpr Word kLastCounts = 1;
  static Word dropped_in(Word job) { return ~job; }

  // One word, which is not zero, so that one compare-and-swap settles both.
  static Word sizes_of(Task tasks, std::int64_t result_bytes) {
    return static_cast<Word>(tasks + 1) << 32 | result_bytes;
  }

  static bool is_dropped_in(Word closed, Word job) {
    return (closed & ~kLastCounts) == dropped_in(job);
  }

  Task tasks() const { return std::max<Task>(static_cast<Task>(sizes >> 32) - 1, 0); }
  std::int64_t result_bytes() const { return static_cast<std::uint32_t>(sizes); }

  Word format = 0;
  Word sizes = 0;
  Task drawn = 0;  // the next ticket. It may pass tasks()
  // The rest is of one job.
  Word job = 0;
  Word opener = 0;  // a job in which somebody has set out to write `job`
  std::int64_t seats = 0;
  Word releases = 0;  // rises when a living rank lets go of a task that may be undone
  Stamp last;         // with kSeal once the team that claimed it has taken again
  Word closed = 0;    // nothing is left to hand out
};
static_assert(sizeof(Header) == 72);

struct Masks {
  static constexpr Task kTasks = 64;
  static Word bit_of(Task task) { return Word{1} << task % kTasks; }

  Word handed_out = 0;
  Word done = 0;
  Word to_drop = 0;  // its checkpoint may have outlived it
};
static_assert(sizeof(Masks) == 24);

// The task that a rank holds. A team's ranks have the seats of its earlier attempts.
struct Seat {
  static Seat of(Rank rank, Task task) { return {static_cast<Word>(task + 1) << 32 | rank}; }

  bool is_empty() const { return word == 0; }
  Rank rank() const { return static_cast<Rank>(word); }
  Task task() const { return static_cast<Task>(word >> 32) - 1; }

  Word word = 0;
};

struct Layout {
  static constexpr std::int64_t kMostBytes = std::int64_t{64} << 20;

  static Layout of(const Header& header) { return {header.tasks(), header.result_bytes()}; }

  // The number that stands for the last task in a Seat.
  Task last() const { return tasks; }
  std::int64_t blocks() const { return (tasks + Masks::kTasks - 1) / Masks::kTasks; }
  std::int64_t entry_bytes() const {
    return (result_bytes + 2 * kWordBytes - 1) / kWordBytes * kWordBytes;
  }
  std::int64_t block_bytes() const { return 3 * kWordBytes + Masks::kTasks * entry_bytes(); }

  // Offsets. Those of tasks stay as they are when `tasks` is raised.
  std::int64_t handed_out_mask(Task task) const {
    return std::int64_t{sizeof(Header)} + task / Masks::kTasks * block_bytes();
  }
  std::int64_t done_mask(Task task) const { return handed_out_mask(task) + kWordBytes; }
  std::int64_t to_drop_mask(Task task) const { return done_mask(task) + kWordBytes; }
  std::int64_t stamp(Task task) const {
    return to_drop_mask(task) + kWordBytes + task % Masks::kTasks * entry_bytes();
  }
  std::int64_t result(Task task) const { return stamp(task) + kWordBytes; }
  std::int64_t seat(std::int64_t number) const { return stamp(tasks) + number * kWordBytes; }

  bool fits(std::int64_t seats) const {
    return tasks <= kMostBytes && result_bytes <= kMostBytes && seat(seats) <= kMostBytes;
  }

  friend bool operator==(const Layout&, const Layout&) = default;

  Task tasks = 0;
  std::int64_t result_bytes = 0;
};

}  // namespace tidelock::protocol::queue
