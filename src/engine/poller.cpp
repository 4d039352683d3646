#include "engine/poller.hpp"

#include <sys/epoll.h>

#include <array>

namespace tidelock::engine {

Poller::Poller() : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Poller::watch(int fd, std::uint32_t epoll_events, Handler handler) {
  epoll_event event{.events = epoll_events, .data = {.fd = fd}};
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "epoll_ctl");
  if (std::ssize(handlers_) <= fd) handlers_.resize(fd + 1);
  handlers_[fd] = std::make_shared<Handler>(std::move(handler));
}

void Poller::change(int fd, std::uint32_t epoll_events) {
  epoll_event event{.events = epoll_events, .data = {.fd = fd}};
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event), "epoll_ctl");
}

void Poller::forget(int fd) {
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr), "epoll_ctl");
  handlers_[fd].reset();
  for (Ready& ready : ready_) {
    if (ready.fd == fd) ready.events = 0;
  }
}

bool Poller::wait(Time timeout) {
  std::array<epoll_event, 256> events;
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  const int count =
      epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(milliseconds));
  ready_.clear();
  for (int i = 0; i < count; ++i) ready_.push_back({events[i].data.fd, events[i].events});
  return count > 0;
}

void Poller::dispatch() {
  for (const Ready& ready : ready_) {
    if (ready.events == 0) continue;
    const std::shared_ptr<Handler> handler = handlers_[ready.fd];  // it may forget itself
    (*handler)(ready.events);
  }
  ready_.clear();
}

}  // namespace tidelock::engine
