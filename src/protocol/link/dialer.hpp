// When to open a connection for a link, and which of two connections carries it.
//
// A link in trouble is dialled at a steady pace. The pace is slower in a larger job, so that a
// machine that all the others wait for is not buried under their dials.
#pragma once

#include <functional>

#include "protocol/link/link.hpp"
#include "protocol/link/path_load.hpp"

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

  // What the kernel says of the bytes of the link's connection.
  struct Traffic {
    std::uint64_t carried = 0;  // that have arrived, at either end
    std::uint64_t unsent = 0;
  };

  // Says whether the link needs a new connection, and of which generation. `now` is running time.
  std::optional<std::uint64_t> dial_if_due(const Link& link, bool connected, bool peer_live,
                                           Time now, const std::function<Path()>& path);
  // A probe may be waiting behind other bytes, and work is no fault. So this tells the link what
  // its connection has carried, and adds that to the load of the machine's `path`.
  void watch_traffic(Link& link, PathLoad& path, bool is_within_frame, Now now,
                     const std::function<Traffic()>& traffic);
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

  Time looked_at_ = kLongAgo;
  // What the connection had carried at the first look of this stall, when it last had moved, and at
  // the last look.
  std::uint64_t carried_at_first_ = 0;
  std::uint64_t carried_at_move_ = 0;
  std::uint64_t carried_ = 0;
  int short_connections_ = 0;  // in a row that moved, while the link is stuck
};

}  // namespace tidelock::protocol
