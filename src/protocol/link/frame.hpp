// The unit of a stream between two engines: this header, then whole records.
#pragma once

#include "wire/record.hpp"

namespace tidelock::protocol {

struct FrameHeader {
  // Bits of `ends`.
  static constexpr std::uint8_t kHasEnd = 1;      // some record of the frame is an End
  static constexpr std::uint8_t kLacksNoEnd = 2;  // the link has carried all that the sender knows
  // Bits of `load`.
  static constexpr std::uint8_t kBehind =
      1;  // the sender has work queued, so bulk may come in bursts
  static constexpr std::uint8_t kFull = 2;  // it has no room for another series

  std::uint32_t payload_bytes = 0;
  std::uint32_t link_generation = 0;  // how often the sender has given up on the receiver
  std::uint64_t sequence = 0;         // from 1, across all connections
  std::uint64_t acked = 0;   // the last of the receiver's frames that the sender has acted on
  std::int64_t stamp = 0;    // the sender's lease clock
  std::int64_t echo = 0;     // the newest stamp of the receiver's that the sender has seen
  std::uint8_t promise = 0;  // the sender will not give up within kPromise of seeing `echo`
  std::uint8_t probe = 0;    // the sender wants a frame back at once
  std::uint8_t crowded = 0;  // the sender would rather have short frames by way of a relay
  std::uint8_t hears_datagrams = 0;  // some of the receiver's have reached the sender lately
  std::uint16_t datagram_port = 0;   // where the sender takes them, if anywhere
  std::uint8_t ends = 0;
  std::uint8_t load = 0;
  std::uint64_t arrived = 0;  // the last of the receiver's frames that the sender has taken in
};
static_assert(sizeof(FrameHeader) == 56);

inline constexpr std::size_t kMaxFramePayload = 128 * 1024;
static_assert(kMaxFramePayload >= wire::record_bytes(wire::kMaxBodyBytes));
// With its header. It fits in one packet, also through a tunnel.
inline constexpr std::size_t kMostShortFrame = 1200;

inline bool are_whole_frames(Bytes frames) {
  while (const auto header = wire::take<FrameHeader>(frames)) {
    if (header->payload_bytes > frames.size() || header->payload_bytes % 8 != 0) return false;
    frames = frames.subspan(header->payload_bytes);
  }
  return frames.empty();
}

}  // namespace tidelock::protocol
