// Early copies. A short message to another machine may also go straight to its rank as a datagram.
// It waits in the outbox all the same, and the engines carry it unless its receiver has it by then.
// journal/early-copies.md says why that keeps every promise.
#pragma once

#include <atomic>

#include "base/address.hpp"
#include "base/siphash.hpp"
#include "wire/queue.hpp"

namespace tidelock::wire {

// With its head, it fits in one packet, also through a tunnel.
inline constexpr std::size_t kLongestEarlyCopy = 1144;

// What an engine shows its ranks.
struct EarlyTerms {
  static constexpr MachineId kMachines = 4096;  // those with higher ids take no part

  SipKey key;
  Ip bound_ip;
  Ip own_ip;                                           // as the other machines know it
  alignas(kCacheLine) std::atomic<Time> lease_offset;  // of the lease clock from the real one
  std::atomic<std::uint64_t> ends_logged;              // amendments too
  alignas(kCacheLine) std::array<std::atomic<bool>, kMachines> has_parted;
};

// In a rank's mailbox.
struct EarlySocket {
  std::int32_t descriptor;
  std::atomic<std::uint32_t> port;       // zero until it has one
  std::atomic<std::uint32_t> is_shared;  // the engine has the socket too
};

// How many messages of a series its receiver has.
struct EarlyReceipt {
  std::uint64_t series = 0;
  std::uint64_t taken = 0;
};

// Begins a datagram, behind the keyed hash of this and the message.
struct EarlyHead {
  Rank source = 0;
  Rank destination = 0;
  std::uint64_t series = 0;  // zero in a trial
  std::uint64_t index = 0;   // in the series
  std::int64_t stamp = 0;    // the sender's lease clock
  EarlyReceipt receipt;      // for the other direction
};

using EarlyDatagram = std::array<std::byte, 8 + sizeof(EarlyHead) + kLongestEarlyCopy>;

// From rank to rank, through the engines and in order with the messages.
struct EarlyStep {
  static constexpr Kind kKind = Kind::kEarlyStep;
  enum class What : std::uint32_t {
    kAsk,       // for one of the next two
    kHeard,     // a trial has come since the last answer
    kNotHeard,  // none has, or copies are being lost
    kSeries,    // the kCopiedMessage records that follow are numbered from zero
  };

  What what{};
  std::uint32_t port = 0;  // of the rank that answers
  Ip ip;
  std::uint64_t series = 0;
};

// From an engine to its rank, behind the datagrams that had come and ahead of the news.
struct EarlyParting {
  static constexpr Kind kKind = Kind::kEarlyParting;
  std::uint64_t machine = 0;  // the engine's own stands for all
};

}  // namespace tidelock::wire
