// On a path that loses packets, nearly all of a short exchange's time goes to waiting for TCP's
// timers. So there a link also sends its frames as datagrams, in pieces and several times over.
//
// The stream still carries every frame, and nothing depends on these copies.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <functional>
#include <map>

#include "protocol/link/outbound.hpp"

namespace tidelock::protocol {

class Repeater {
 public:
  // Of frames under way. With more, later packets show TCP its losses at once.
  static constexpr std::size_t kMostBytes = 256 * 1024;

  static bool is_piece(Bytes datagram);

  // The sending half. It is off while the loss is zero.
  void set_loss(std::uint32_t thousandths);
  bool is_on() const { return copies_ > 0; }
  void send(const Outbound& out, Time now, const std::function<void(Bytes datagram)>& transmit);
  // Returns whether frames that are still not acknowledged are to be sent again.
  bool tick(const Outbound& out, Time now);

  // The receiving half. `taken` is the number of the last frame that the link has.
  void receive(Bytes datagram, std::uint64_t taken);
  // Hands over the frame after that one. It is empty unless all of it has come.
  Buffer take_frame(std::uint64_t taken);

 private:
  struct Piece {
    static constexpr std::uint32_t kMark = UINT32_MAX;  // where a frame has its payload's size

    std::uint32_t mark = kMark;
    std::uint32_t frame_bytes = 0;
    std::uint64_t sequence = 0;
    std::uint64_t index = 0;
  };
  static constexpr std::size_t kPieceBytes = kMostShortFrame - sizeof(Piece);

  struct Partial {
    Buffer bytes;
    boost::dynamic_bitset<> pieces;  // that have come
  };

  int copies_ = 0;
  std::uint64_t next_ = 0;    // the first frame that has not been sent
  std::uint64_t newest_ = 0;  // that has ever been
  Time newest_at_{};
  int retries_ = 0;  // since then

  std::map<std::uint64_t, Partial> partial_;  // by sequence number
  std::size_t partial_bytes_ = 0;
};

}  // namespace tidelock::protocol
