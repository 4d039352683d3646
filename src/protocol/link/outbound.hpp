// The sending half of a link. It keeps each frame until it is acknowledged, so that it can be sent
// again if the transport loses it.
#pragma once

#include <algorithm>
#include <deque>

#include "base/buffer.hpp"
#include "protocol/link/frame.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol {

class Outbound {
 public:
  static constexpr std::size_t kMostWithheld = 15;

  bool fits(std::size_t bytes) const {
    return open_.size() + bytes <= sizeof(FrameHeader) + kMaxFramePayload;
  }
  // Space in the open frame, valid until the next call.
  std::byte* append(std::size_t bytes);
  bool has_open_frame() const { return !open_.empty(); }
  // Closes the open frame, or an empty one. Sets the header's length and sequence.
  void seal(FrameHeader header, Time running);
  // The peer has acted on the frames up to this one, so they make room for more.
  void acknowledge(std::uint64_t sequence);
  // It has them, though it may be holding them for want of a lease.
  void note_arrived(std::uint64_t sequence) { arrived_ = std::max(arrived_, sequence); }

  // Fills `frames` with those to send next, and returns how many it used.
  std::size_t unsent(std::span<Bytes> frames) const;
  bool has_unsent() const { return next_ + withheld_ < frames_.size(); }
  // While it is, no frame with records is offered, nor any behind one.
  void hold_back(bool holds) { held_back_ = holds; }
  bool is_held_back() const { return held_back_; }
  void sent(std::size_t frames);
  // Sends again from the first frame that is not known to have arrived.
  void restart();

  // Offers the newest frame once, if it is short and no other waits to be sent.
  std::optional<Bytes> lone_short_frame();
  // That frame has left another way. It is sent only along with a later one, or once it is overdue.
  void withhold() { ++withheld_; }
  // Returns whether any was sealed by then.
  bool release_overdue(Time sealed_by);

  // The frames that are not acknowledged, by sequence number. One past the last is empty.
  std::uint64_t first_kept() const { return first_; }
  Bytes kept(std::uint64_t sequence) const {
    return sequence - first_ < frames_.size() ? frames_[sequence - first_].bytes.view() : Bytes{};
  }

  // The bytes of the frames that are kept, and of those that no longer are.
  std::size_t backlog() const { return backlog_; }
  std::size_t backlog_with_open_frame() const { return backlog_ + open_.size(); }
  std::uint64_t acknowledged_bytes() const { return acknowledged_bytes_; }
  bool has_bulk() const { return backlog_ >= kLeastBulk; }
  bool has_bulk_or_will() const { return backlog_ + open_.size() >= kLeastBulk; }
  // When the oldest unacknowledged frame with records was sealed.
  std::optional<Time> waiting_since() const;
  void trim() {
    spare_ = {};
    if (open_.empty()) open_ = {};
  }

 private:
  static constexpr std::size_t kLeastBulk = 16 * 1024;

  struct Frame {
    Buffer bytes;
    Time sealed;
  };

  Buffer open_;
  Buffer spare_;
  std::deque<Frame> frames_;
  std::uint64_t first_ = 1;    // the sequence number of frames_[0]
  std::uint64_t arrived_ = 0;  // and of the last that the peer is known to have
  std::size_t next_ = 0;       // the first frame that the transport has not taken
  std::size_t withheld_ = 0;   // from that one on
  std::uint64_t offered_ = 0;  // the sequence number of the last lone frame
  std::size_t backlog_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  bool held_back_ = false;
};

}  // namespace tidelock::protocol
