// The engine's one wait for all its descriptors.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/fd.hpp"
#include "base/ids.hpp"

namespace tidelock::engine {

class Poller {
 public:
  using Handler = std::function<void(std::uint32_t epoll_events)>;

  Poller();

  // Level-triggered. A handler may watch or forget any descriptor, its own included, and must
  // tolerate a call when nothing is ready.
  void watch(int fd, std::uint32_t epoll_events, Handler handler);
  void change(int fd, std::uint32_t epoll_events);
  void forget(int fd);  // before closing it

  // Waits up to `timeout` for ready descriptors. Returns whether there are any.
  bool wait(Time timeout);
  // Runs the handlers of those that wait() found.
  void dispatch();
  // Readable while wait() would find something, so that one poller can watch another.
  int fd() const { return epoll_.get(); }

 private:
  struct Ready {
    int fd;
    std::uint32_t events;
  };

  Fd epoll_;
  std::vector<std::shared_ptr<Handler>> handlers_;  // by descriptor
  std::vector<Ready> ready_;
};

}  // namespace tidelock::engine
