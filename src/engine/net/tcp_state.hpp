// What the kernel knows of a connection's health.
#pragma once

#include <cstdint>

#include "base/fd.hpp"

namespace tidelock::engine {

struct TcpState {
  int timeouts = 0;           // in a row
  std::uint64_t carried = 0;  // the bytes that have arrived, at either end
  int unacknowledged = 0;     // the bytes that the other kernel has yet to take
  std::uint32_t unsent = 0;   // those of them that have yet to leave
  std::uint64_t rate = 0;     // in bytes a second, at which it last delivered them
};

TcpState tcp_state(const Fd& socket);

}  // namespace tidelock::engine
