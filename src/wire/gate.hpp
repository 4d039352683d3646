// What lets a rank run a short epoch on its own machine without the engine, and lets the engine
// finish it if the rank stops or dies on the way.
//
// A target's gate is open only while the engine has no holder, waiter or report there. A rank that
// passes it has the target to itself. The epoch's records are already in its outbox, and its turn
// word says how far it has got, so between them they are a write-ahead log.
#pragma once

#include "wire/queue.hpp"
#include "wire/rma.hpp"

namespace tidelock::wire {

// The word is kShut, or a token that no other gate has ever had, plus the bits below.
struct alignas(kCacheLine) Gate {
  static constexpr std::uint64_t kShut = 0;

  static constexpr std::uint64_t kWanted = 1;   // by the engine: the rank must shut it on leaving
  static constexpr std::uint64_t kFenced = 2;   // the rank may start no more stores
  static constexpr std::uint64_t kYielded = 4;  // the rank makes no more; the engine must finish
  // The rank holds a lock that permits direct stores, whose Lock record is in its outbox.
  static constexpr std::uint64_t kHolding = 8;
  static constexpr std::uint64_t kRankUnit = 16;  // times 1 + the rank's number on its machine
  static constexpr std::uint64_t kTokenUnit = 1 << 20;

  static constexpr std::uint64_t passed_by(std::uint64_t token, std::size_t rank_index) {
    return token + (rank_index + 1) * kRankUnit;
  }
  // 1 + the number of the rank that is inside, or 0.
  static constexpr std::size_t occupant(std::uint64_t word) {
    return word % kTokenUnit / kRankUnit;
  }

  std::atomic<std::uint64_t> word;
};

inline constexpr std::size_t kGates = 1 << 16;

struct Journal {
  // The turn word is a position in the outbox, plus one of these.
  static constexpr std::uint64_t kIdle = 0;     // either side may claim the records from there on
  static constexpr std::uint64_t kRunning = 1;  // the rank has applied all before that record
  // Likewise, and `staged` has the bytes that that record leaves in the window.
  static constexpr std::uint64_t kStaged = 2;
  static constexpr std::uint64_t kStates = 8;

  alignas(kCacheLine) std::atomic<std::uint64_t> turn;
  std::atomic<std::uint64_t> lock;  // where the epoch's Lock record is
  std::atomic<std::uint64_t> staged_bytes;
  std::atomic<std::int64_t> thread;
  std::byte staged[kFragmentBytes];
};

}  // namespace tidelock::wire
