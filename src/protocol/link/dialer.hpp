// When to open a connection for a link, and which of two connections carries it.
//
// A link in trouble is dialled at a steady pace. The pace is slower in a larger job, so that a
// machine that all the others wait for is not buried under their dials.
#pragma once

#include <functional>

#include "protocol/link/link.hpp"

namespace tidelock::protocol {

class Dialer {
 public:
  // For one link. The oldest is kept for a slow path, and the rest make way for newer ones. The
  // first that the peer's kernel answers ends the others.
  static constexpr std::size_t kMostDials = 5;

  // What the kernel says of the link's handshake, or else of its connection.
  enum class Path : std::uint8_t {
    kBackedOff,  // TCP has timed out so often that its next try is most of a second away
    kLosing,     // there is neither, or TCP is timing out
    kGreeting,   // the handshake waits only for the peer's engine
    kQuiet,      // the connection shows no trouble just now
  };

  // Says whether the link needs a new connection, and of which generation. `now` is running time.
  std::optional<std::uint64_t> dial_if_due(const Link& link, bool connected, bool peer_live,
                                           Time now, const std::function<Path()>& path);
  // A probe may be waiting behind other bytes, and work is no fault. So a link is not stalled while
  // the bytes that its connection has `carried` keep growing. They may also fill the machine's
  // `path`, which makes its other links late.
  void watch_traffic(Link& link, PathLoad& path, Time now,
                     const std::function<std::uint64_t()>& carried);
  // Whether a new connection, dialled by `from`, is to carry the link. Both ends choose alike.
  bool adopt(std::uint64_t dial_number, MachineId from, bool connected, Time now);

 private:
  bool waits_behind_back_off(const Link& link, Time now, const std::function<Path()>& path);

  std::pair<std::uint64_t, MachineId> adopted_{};  // its generation, and who dialled it
  std::uint64_t newest_dial_number_ = 0;
  Time dialed_at_ = kLongAgo;
  Time adopted_at_ = kLongAgo;
  Time lost_at_ = kLongAgo;     // when the path was last seen to lose packets
  Time checked_at_ = kLongAgo;  // for a back-off
  std::uint64_t carried_ = 0;
  Time looked_at_ = kLongAgo;
};

}  // namespace tidelock::protocol
