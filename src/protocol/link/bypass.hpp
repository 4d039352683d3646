// Decides whether a link's short frames bypass its stream as datagrams, which cost the kernel about
// two thirds as much. Only a busy link gains by that. It tries one datagram in each tick, and
// relies on them while the peer says that they arrive.
//
// Nothing is lost with a datagram: the stream still carries each frame that is not acknowledged
// soon.
#pragma once

#include <utility>

#include "protocol/link/frame.hpp"
#include "protocol/link/transport.hpp"
#include "protocol/now.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

class Bypass {
 public:
  enum class Use : std::uint8_t { kNone, kTrial, kAlone };

  explicit Bypass(DatagramTerms terms) : terms_(terms) {}

  // For each short frame.
  Use choose() {
    ++frames_;
    if (!busy_ || peer_port_ == 0) return Use::kNone;
    if (peer_hears_) return Use::kAlone;
    return std::exchange(tried_, true) ? Use::kNone : Use::kTrial;
  }
  std::uint16_t peer_port() const { return peer_port_; }

  void tick() {
    busy_ = std::exchange(frames_, 0) >= terms_.least_frames_per_tick;
    tried_ = false;
  }

  // A datagram has come. Returns whether the peer should be told.
  bool note_arrival(Time now) {
    heard_at_ = now;
    return !said_hears_;
  }
  void describe(FrameHeader& header, Time now) {
    header.datagram_port = terms_.port;
    header.hears_datagrams = said_hears_ = now - heard_at_ < timing::kDatagramMemory;
  }
  void read(const FrameHeader& header) {
    peer_port_ = header.datagram_port;
    peer_hears_ = header.hears_datagrams != 0;
  }

 private:
  const DatagramTerms terms_;
  Time heard_at_ = kLongAgo;
  std::uint32_t frames_ = 0;  // in this tick
  std::uint16_t peer_port_ = 0;
  bool busy_ = false;
  bool tried_ = false;
  bool said_hears_ = false;
  bool peer_hears_ = false;
};

}  // namespace tidelock::protocol
