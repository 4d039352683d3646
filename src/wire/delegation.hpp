// One copy to or from a program's own memory, which its rank makes for another process because only
// it can reach that memory without a system call for each block. journal/delegation.md has the
// rules.
//
// The asker claims it, fills it in, posts it, waits for an answer and releases it. Nothing here
// waits, and either side may stop or die at any instruction.
#pragma once

#include "data/strided.hpp"
#include "wire/gate.hpp"

namespace tidelock::wire {

// As a GateAddress's window: only its owner can reach it, and takes delegations.
inline constexpr std::uint64_t kAtOwner = UINT64_MAX;

struct Delegation {
  // The state is 0 while it is free. Guarded stores ignore its lowest bit.
  static constexpr std::uint64_t kClaimed = 2;
  static constexpr std::uint64_t kWrites = 4;
  static constexpr std::uint64_t kPosted = 8;
  static constexpr std::uint64_t kTaken = 16;      // until the owner has finished with the fields
  static constexpr std::uint64_t kRecalled = 32;   // by the engine, so no further store starts
  static constexpr std::uint64_t kAnswered = 64;   // Moved is final
  static constexpr std::uint64_t kIgnored = 128;   // nobody asks again until the owner has looked
  static constexpr std::uint64_t kDeclined = 256;  // nobody asks again
  using Moved = Gate::Field<12, 20>;               // of the packed bytes, from the first on
  using Asker = Gate::Field<32, 32>;

  struct Write {
    std::int64_t element = 1;  // no store splits one of this size
    // With these it is an accumulate, of at most half the room. What was there follows the operand.
    bool accumulates = false;
    bool fetches = false;
    Operator op{};
    Element type{};
  };

  static bool is_asked_by(std::uint64_t seen, Rank asker) {
    return (seen & kClaimed) != 0 && Asker::in(seen) == asker;
  }
  bool has(std::uint64_t bits) const { return (state.load(std::memory_order_relaxed) & bits) != 0; }

  // For the asker, and for the engine on behalf of one that it has fenced.
  bool claim(Rank asker, bool writes) {
    std::uint64_t seen = 0;
    return state.compare_exchange_strong(seen,
                                         Asker::set(kClaimed | (writes ? kWrites : 0), asker));
  }
  bool post(Rank asker) { return change(asker, kAnswered, kPosted); }
  // Answers that nothing was copied, unless the owner may be storing.
  bool cancel(Rank asker, std::uint64_t why = 0) {
    return change(asker, has(kWrites) ? kAnswered | kTaken : kAnswered, kAnswered | why);
  }
  std::optional<std::int64_t> answer(Rank asker) const {
    const std::uint64_t seen = state.load();
    if (!is_asked_by(seen, asker) || (seen & kAnswered) == 0) return std::nullopt;
    return Moved::in(seen);
  }
  void release() { state.fetch_and(kTaken | kIgnored | kDeclined); }

  // For the engine. It counts the bytes between the two, once the owner can store no more.
  bool recall(Rank asker) { return change(asker, kAnswered, kRecalled); }
  void settle(Rank asker, std::int64_t moved) {
    change(asker, kAnswered, Moved::set(kAnswered, moved));
  }

  // For the owner. Returns the state under which it may store, or 0 if nothing is posted.
  std::uint64_t take() {
    std::uint64_t seen = state.load();
    if ((seen & kIgnored) != 0) state.fetch_and(~kIgnored);
    const std::uint64_t taken = (seen & ~kPosted) | kTaken;
    return (seen & kPosted) != 0 && state.compare_exchange_strong(seen, taken) ? taken : 0;
  }
  void finish(std::int64_t moved) {
    std::uint64_t seen = state.load(std::memory_order_relaxed);
    const auto next = [&] {
      const bool is_awaited = (seen & (kClaimed | kAnswered)) == kClaimed;
      return (is_awaited ? Moved::set(seen | kAnswered, moved) : seen) & ~kTaken;
    };
    while (!state.compare_exchange_weak(seen, next())) {
    }
  }

  alignas(kCacheLine) std::atomic<std::uint64_t> state;
  ContextId window;
  std::int32_t asker_core;  // of the engine's thread
  Write write;
  Stage stage;  // the runs, and how far the owner has come with a write
  std::array<std::byte, kFragmentBytes> packed;

 private:
  // Adds to the asker's state, which is then no longer posted, unless it has a bit of `unless`.
  bool change(Rank asker, std::uint64_t unless, std::uint64_t added) {
    std::uint64_t seen = state.load();
    while (is_asked_by(seen, asker) && (seen & unless) == 0) {
      if (state.compare_exchange_weak(seen, (seen & ~kPosted) | added)) return true;
    }
    return false;
  }
};

// How long to wait for the owner. System calls would take about half a microsecond for each block.
// An owner that is not known to be inside MPI may compute for long.
inline Time patience_for(std::span<const Run> runs, bool is_inside) {
  const Time calls = block_count(runs) * 500ns + packed_bytes(runs) / 4 * 1ns;
  return is_inside ? 100us + calls : std::min<Time>(3us + calls, 30us);
}

// A rank's two, so that a stopped neighbour never keeps the engine waiting.
struct Delegations {
  bool have(std::uint64_t bits) const { return of_engine.has(bits) || of_ranks.has(bits); }
  bool need_owner() const { return have(Delegation::kPosted | Delegation::kIgnored); }

  Delegation of_engine;
  Delegation of_ranks;  // claimed only from inside one of the owner's gates
};

}  // namespace tidelock::wire
