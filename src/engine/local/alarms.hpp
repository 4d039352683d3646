// Wakes ranks for their postcards. A rank sleeps on a futex, so it leaves its socket in this set.
#pragma once

#include <sys/epoll.h>

#include "engine/local/rank_port.hpp"
#include "engine/poller.hpp"

namespace tidelock::engine {

class Alarms {
 public:
  Alarms(Poller& poller, std::deque<RankPort>& ports)
      : set_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
    poller.watch(fd(), EPOLLIN, [this, &ports](std::uint32_t) {
      std::array<epoll_event, 64> events;
      const int count = epoll_wait(fd(), events.data(), events.size(), 0);
      for (int i = 0; i < count; ++i) {
        if (const std::uint64_t index = events[i].data.u64; index < ports.size()) {
          ports[index].wake();
        }
      }
    });
  }

  int fd() const { return set_.get(); }

 private:
  Fd set_;
};

}  // namespace tidelock::engine
