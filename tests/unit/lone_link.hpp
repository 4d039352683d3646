// A link for tests that pass its frames by hand.
#pragma once

#include <gtest/gtest.h>

#include "protocol/link/link.hpp"

namespace tidelock::protocol {

// The only link of its machine.
struct Lone : private LeaseClock, Link {
  explicit Lone(std::size_t machines = 2) : Link(0, *this, machines) {}
};

// Seals whatever `from` has due, and gives it to `to`. Returns whether that completed a round trip.
inline bool pass(Link& from, Now sent, Link& to, Now received) {
  from.flush(sent);
  std::array<Bytes, 1> frame;
  EXPECT_EQ(from.out.unsent(frame), 1U);
  to.received(frame[0], received);
  from.out.sent(1);
  return to.take_round_trip(received, 0s);
}

}  // namespace tidelock::protocol
