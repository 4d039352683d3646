// The newest echo that has come from one machine on any of its links. That machine gives up the
// epochs of all its links together, so the echo answers the question for each.
#pragma once

#include "protocol/link/lease_clock.hpp"
#include "wire/queue.hpp"

namespace tidelock::protocol {

// Any thread may use it.
class alignas(wire::kCacheLine) NewestEcho {
 public:
  void note(Time echo, std::uint32_t link_generation) {
    raise_to(link_generation_,
             link_generation);  // first, so that no reader has the echo without it
    raise_to(echo_, echo);
  }
  // For epochs of that link generation.
  Time within(std::uint32_t link_generation) const {
    const Time echo = echo_.load();
    return link_generation_.load() <= link_generation ? echo : kLongAgo;
  }

 private:
  std::atomic<Time> echo_ = kLongAgo;
  std::atomic<std::uint32_t> link_generation_ = 0;
};

}  // namespace tidelock::protocol
