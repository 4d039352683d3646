// The sending half of a stream. It keeps each frame until it is acknowledged, so that a new
// connection can carry on where a broken one stopped.
#pragma once

#include <deque>

#include "base/buffer.hpp"
#include "protocol/link/frame.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol {

class Outbound {
 public:
  bool fits(std::size_t bytes) const {
    return open_.size() + bytes <= sizeof(FrameHeader) + kMaxFramePayload;
  }
  // Space in the open frame, valid until the next call.
  std::byte* append(std::size_t bytes);
  bool has_open_frame() const { return !open_.empty(); }
  // Closes the open frame, or an empty one. Sets the header's length and sequence.
  void seal(FrameHeader header, Time running);
  void acknowledge(std::uint64_t sequence);

  // Fills `pieces` with the bytes to write next, and returns how many it used.
  std::size_t unsent(std::span<Bytes> pieces) const;
  bool has_unsent() const { return next_ < frames_.size(); }
  void sent(std::size_t bytes);
  void restart();

  std::size_t backlog() const { return backlog_; }
  // When the oldest unacknowledged frame with records was sealed.
  std::optional<Time> waiting_since() const;
  void trim() { spare_ = {}; }

 private:
  struct Frame {
    Buffer bytes;
    Time sealed;
  };

  void drop_acknowledged();

  Buffer open_;
  Buffer spare_;
  std::deque<Frame> frames_;
  std::uint64_t first_ = 1;  // the sequence number of frames_[0]
  std::uint64_t acked_ = 0;
  std::size_t next_ = 0;  // the frame being written
  std::size_t written_ = 0;
  std::size_t backlog_ = 0;
};

}  // namespace tidelock::protocol
