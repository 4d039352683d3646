// When to open a connection for a link, and which of two connections carries it.
#pragma once

#include "protocol/link/link.hpp"

namespace tidelock::protocol {

class Dialer {
 public:
  // TCP backs off for as long as a cut lasted, so a new connection resumes sooner than an old one.
  static constexpr Time kRedialEvery = 2s;
  static constexpr Time kHandshakeLimit = 8s;

  enum class Stream : std::uint8_t {
    kNone,
    kOpen,
    kLosing,  // TCP has timed out, so it is the path that is silent and not just the peer's engine
  };
  struct Dial {
    std::uint64_t generation = 0;
    Time patience = kHandshakeLimit;  // for the peer's kernel to answer
  };

  // Says whether the link needs a new connection. `now` is running time.
  std::optional<Dial> dial_if_due(const Link& link, Stream stream, bool peer_live, Time now);
  // Whether a new connection, dialled by `from`, is to carry the link. Both ends choose alike.
  bool adopt(std::uint64_t generation, MachineId from, bool connected, Time now);

 private:
  std::pair<std::uint64_t, MachineId> adopted_{};  // its generation, and who dialled it
  std::uint64_t newest_generation_ = 0;
  Time dialed_at_ = kLongAgo;
  Time adopted_at_ = kLongAgo;
  Time connected_at_ = kLongAgo;  // when the link last had a connection
  Time rival_lag_{};              // between the last two connections, if both ends dialled at once
  Time gap_{};                    // grows while dialling brings nothing
};

}  // namespace tidelock::protocol
