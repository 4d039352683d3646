// The receiving half of a link. It takes each frame once and in order, and holds its records until
// they have been acted on.
#pragma once

#include <deque>
#include <map>

#include "base/buffer.hpp"
#include "protocol/link/frame.hpp"

namespace tidelock::protocol {

class Inbound {
 public:
  // Returns false for a frame that is not the next. The payload must last until keep().
  bool take(const FrameHeader& header, Bytes payload);
  // Keeps a short frame that has overtaken others, if there is room.
  void set_aside(std::uint64_t sequence, Bytes frame);
  // The next frame, if it was set aside. It lasts until keep().
  Bytes next_set_aside() const;
  // Copies what is still held.
  void keep();

  bool holding() const { return !held_.empty(); }
  // What is left of the oldest payload.
  Bytes front() const { return held_.front().rest; }
  void consume(std::size_t bytes);

  // The last frame that has been acted on, with all before it.
  std::uint64_t delivered() const { return holding() ? held_.front().sequence - 1 : sequence_; }
  std::uint64_t taken() const { return sequence_; }
  std::uint64_t taken_bytes() const { return taken_bytes_; }

 private:
  struct Payload {
    Bytes rest;
    std::uint64_t sequence;
    Buffer copy;
  };

  std::deque<Payload> held_;
  std::uint64_t sequence_ = 0;
  std::uint64_t taken_bytes_ = 0;
  std::map<std::uint64_t, Buffer> early_;
};

}  // namespace tidelock::protocol
