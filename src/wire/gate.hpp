// A target's gate: shared memory through which ranks of its machine lock it and write to it without
// the engine. protocol/gate has the two sides, and docs/internals/protocol.md the rules.
#pragma once

#include <array>

#include "wire/queue.hpp"
#include "wire/rma.hpp"

namespace tidelock::wire {

// One local rank's lock on the target. Its state changes by compare-and-swap, from either side.
struct alignas(kCacheLine) Seat {
  static constexpr std::uint64_t kHeld = 1;
  static constexpr std::uint64_t kExclusive = 2;
  static constexpr std::uint64_t kKnown = 4;  // to the engine, which must be told of the unlock
  // The rest counts rounds. Ending one saves all that the rank wrote in it.
  static constexpr std::uint64_t kRound = 1 << 16;

  static constexpr std::uint64_t round_of(std::uint64_t state) { return state & -kRound; }
  static constexpr std::uint64_t vacated(std::uint64_t state) { return round_of(state) + kRound; }
  static constexpr std::uint64_t taken(std::uint64_t state, Mode mode) {
    return vacated(state) | kHeld | (mode == Mode::kExclusive ? kExclusive : 0);
  }

  // The offsets between which its rank may have written with no exclusive lock. The engine empties
  // it.
  struct Written {
    std::atomic<std::int64_t> begin;
    std::atomic<std::int64_t> end;  // 0 if it is empty
  };
  Written& written(Effect effect) { return effect == Effect::kReplaces ? replaced : combined; }

  std::atomic<std::uint64_t> state;
  std::atomic<EpochId> epoch;
  std::atomic<std::uint64_t> direct;  // as in Lock
  // Shows the engine that the lock is not lying idle. Waiters poll the line above.
  alignas(kCacheLine) std::atomic<std::uint64_t> uses;
  Written replaced;
  Written combined;
};

// The order in which ranks that wait at a gate have their tries. Only fairness depends on it.
struct Line {
  alignas(kCacheLine) std::atomic<bool> claimed;  // by the first, so newcomers must join the line
  alignas(kCacheLine) std::atomic<std::uint64_t> tickets;  // taken so far
  std::atomic<std::uint64_t> first;                        // the ticket whose turn it is
  std::atomic<std::uint64_t> pulse;                        // shows that its rank is running
};

struct Gate {
  static constexpr std::size_t kSeats = 1024;
  static constexpr std::uint64_t kLogEntries = 2048;

  // The word is a mutex. One rank at a time is inside, for one step.
  static constexpr std::uint64_t kWanted = 1;      // by the engine, so nobody may enter
  static constexpr std::uint64_t kFenced = 2;      // the occupant can neither store nor commit
  static constexpr std::uint64_t kYielded = 4;     // and it has noticed
  static constexpr std::uint64_t kArmed = 8;       // it may be storing, and its Stage says how far
  static constexpr std::uint64_t kAdmitting = 16;  // its seat does not count yet
  static constexpr std::uint64_t kAdmitted = 32;   // an epoch came since the engine last looked
  // The engine's terms.
  static constexpr std::uint64_t kBarred = 64;    // new locks must queue
  static constexpr std::uint64_t kForLong = 128;  // and that will not end by itself in a moment
  static constexpr std::uint64_t kKeepLog = 256;  // even saved writes may have rewritten something

  // A number within the word, which wraps.
  template <int Shift, int Bits>
  struct Field {
    static constexpr std::uint64_t kMask = ((std::uint64_t{1} << Bits) - 1) << Shift;
    static constexpr std::uint64_t in(std::uint64_t word) { return (word & kMask) >> Shift; }
    static constexpr std::uint64_t set(std::uint64_t word, std::uint64_t value) {
      return (word & ~kMask) | (value << Shift & kMask);
    }
  };
  using Occupant = Field<9, 11>;  // 1 + its seat, or 0
  using First = Field<20, 12>;    // of the log's entries
  using Count = Field<32, 12>;
  using Writes = Field<44, 20>;  // lets a reader see that nothing was written meanwhile
  static constexpr std::uint64_t kOccupancy =
      Occupant::kMask | kFenced | kYielded | kArmed | kAdmitting;

  struct Entry {
    Run run;
    std::uint64_t writer;  // its round, which is 0 if it needs no saving, plus its seat
  };

  Entry& entry(std::uint64_t word_now, std::uint64_t index) {
    return log[(First::in(word_now) + index) % kLogEntries];
  }

  alignas(kCacheLine) std::atomic<std::uint64_t> word;
  std::atomic<std::uint64_t> token;  // tells this target from others that the gate has served
  std::atomic<ReportId> newest_report;
  // With kKeepLog: the offsets between which a saved write may have rewritten something.
  std::atomic<std::int64_t> kept_begin;
  std::atomic<std::int64_t> kept_end;
  // The offsets between which only the engine may write, for the sake of reports.
  std::atomic<std::int64_t> engine_begin;
  std::atomic<std::int64_t> engine_end;
  // These flags and bits may say yes in vain.
  alignas(kCacheLine) std::atomic<bool> has_exclusive;
  std::atomic<bool> was_locked;       // since the engine last asked
  std::atomic<bool> had_lockless;     // an epoch with no lock, which leaves no stamp
  std::atomic<Time> stamp_at_unlock;  // the machine's latest, at the last unlock
  std::array<std::atomic<std::uint64_t>, kSeats / 64> present;  // a bit for each seat that is held
  // If its owner takes delegations: the offsets between which the window may be on a disk.
  alignas(kCacheLine) std::atomic<std::int64_t> disk_begin;
  std::atomic<std::int64_t> disk_end;
  Line for_lock;
  Line for_entry;
  std::array<Seat, kSeats> seats;  // by the rank's number on its machine
  std::array<Entry, kLogEntries> log;
};

// The piece that a rank is writing, one store after another. It is in the mailbox.
//
// Nobody repeats a store, because the window's owner may have seen it and stored something else.
struct Stage {
  static constexpr std::uint16_t kPlaceBytes = 512;
  // From a value to the bytes that it replaces. A delegation leaves those out.
  static constexpr std::uint16_t kToOldValue = kPlaceBytes / 2;

  // The first `written` bytes of the runs are in the window. The `next` are one store, of the value
  // at `place` in `values`. Only the window shows whether that has been made.
  struct alignas(std::uint64_t) Progress {
    std::uint32_t written = 0;
    std::uint16_t next = 0;
    std::uint16_t place = 0;
  };

  void clear() { progress.store({}, std::memory_order_relaxed); }
  // Comes before the first store.
  void describe(std::span<const Run> piece) {
    run_count.store(piece.size(), std::memory_order_relaxed);
    for (std::size_t i = 0; i < piece.size(); ++i) runs[i].assign(piece[i]);
  }

  alignas(kCacheLine) std::atomic<std::uint32_t> core;  // of the rank's last guarded store
  std::atomic<std::uint32_t> run_count;
  std::atomic<Progress> progress;
  std::array<Run, kFragmentRuns> runs;
  alignas(kCacheLine) std::array<std::byte, 2 * kPlaceBytes> values;  // used in turn
  // Of a delegation: the thread's stack pointer at the next store, and the instruction after that.
  std::atomic<std::uint64_t> stack;
  std::atomic<std::uint64_t> after_store;
};

}  // namespace tidelock::wire
