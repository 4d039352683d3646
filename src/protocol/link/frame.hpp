// The unit of a stream between two engines: this header, then whole records.
#pragma once

#include "wire/record.hpp"

namespace tidelock::protocol {

struct FrameHeader {
  std::uint32_t payload_bytes = 0;
  std::uint32_t era = 0;       // how often the sender has given up on the receiver
  std::uint64_t sequence = 0;  // from 1, across all connections
  std::uint64_t acked = 0;     // the last of the receiver's frames that the sender has acted on
  std::int64_t stamp = 0;      // the sender's clock
  std::int64_t echo = 0;       // the newest stamp of the receiver's that the sender has seen
  std::uint32_t promise = 0;   // the sender will not give up within kPromise of seeing `echo`
  std::uint32_t probe = 0;     // the sender wants a frame back at once
};
static_assert(sizeof(FrameHeader) == 48);

inline constexpr std::size_t kMaxFramePayload = 128 * 1024;
static_assert(kMaxFramePayload >= wire::record_bytes(wire::kMaxBodyBytes));

}  // namespace tidelock::protocol
