// Work that any thread may hand to the one that waits on a poller.
#pragma once

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <mutex>

#include "engine/poller.hpp"

namespace tidelock::launch {

class Errands {
 public:
  void post(std::function<void()> errand) {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(errand));
    eventfd_write(bell_.get(), 1);
  }

  // The handler is called after each post().
  void watch(engine::Poller& poller, const std::function<void()>& handler) const {
    poller.watch(bell_.get(), EPOLLIN | EPOLLET, [handler](std::uint32_t) { handler(); });
  }

  // Returns whether there were any.
  bool run() {
    std::unique_lock lock(mutex_);
    const std::vector<std::function<void()>> due = std::exchange(waiting_, {});
    lock.unlock();
    for (const auto& errand : due) errand();
    return !due.empty();
  }

 private:
  Fd bell_{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  std::mutex mutex_;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace tidelock::launch
