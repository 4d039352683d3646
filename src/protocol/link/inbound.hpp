// The receiving half of a stream. It reads headers as they arrive, drops repeated frames, and
// holds payloads until they are taken.
#pragma once

#include <deque>

#include "base/buffer.hpp"
#include "protocol/link/frame.hpp"

namespace tidelock::protocol {

class Inbound {
 public:
  // Where the connection's next bytes go. Earlier payloads become invalid.
  MutableBytes space();
  void filled(std::size_t bytes);
  // The header of the next whole frame that is new.
  std::optional<FrameHeader> next_header();
  bool malformed() const { return malformed_; }
  // Forgets the partial frame of a broken connection.
  void restart();

  bool holding() const { return !held_.empty(); }
  Bytes take_payload();

  // The last frame that has been acted on, with all before it.
  std::uint64_t delivered() const { return holding() ? held_.front().sequence - 1 : sequence_; }
  void trim();

 private:
  struct Payload {
    std::size_t offset;
    std::size_t bytes;
    std::uint64_t sequence;
  };

  Buffer buffer_;
  std::size_t parsed_ = 0;
  std::size_t filled_ = 0;
  std::size_t missing_ = 0;      // of the partial frame, if its header has come
  std::size_t appetite_ = 4096;  // the least space to offer; grows with the traffic
  std::deque<Payload> held_;
  std::uint64_t sequence_ = 0;
  bool malformed_ = false;
};

}  // namespace tidelock::protocol
