// Taking back the offer of a message. The receiver's engine answers, so that the sender need not
// wait for the receiver's next MPI call. See docs/internals/message-design.md.
#pragma once

#include <array>
#include <atomic>

#include "wire/queue.hpp"

namespace tidelock::wire {

// From the sender, behind its offer. The receiver gets it too, unless it is matching that offer.
struct WithdrawOffer {
  static constexpr Kind kKind = Kind::kWithdrawOffer;
  std::uint64_t offer;
};

// From the receiver's engine, behind all that the receiver has said of its earlier matches.
struct WithdrawalDone {
  static constexpr Kind kKind = Kind::kWithdrawalDone;
  std::uint64_t offer;
  std::uint64_t is_being_matched;
};

// In the receiver's mailbox. The rank stores `matching` and then reads `begun`, and its engine does
// the opposite. So the engine sees the match, or the rank waits for the engine's verdict.
struct WithdrawalList {
  static constexpr std::size_t kPlaces = 256;
  static constexpr std::uint64_t kNoOffer = 0;

  alignas(kCacheLine) std::atomic<std::uint64_t> matching;
  // These count withdrawals. The engine keeps those for which there is no place yet.
  std::atomic<std::uint64_t> begun;
  std::atomic<std::uint64_t> listed;
  std::atomic<std::uint64_t> read;
  std::array<std::uint64_t, kPlaces> offers;  // kNoOffer for one that met its match
};

}  // namespace tidelock::wire
