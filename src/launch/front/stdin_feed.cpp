#include "launch/front/stdin_feed.hpp"

#include <poll.h>
#include <sys/epoll.h>

namespace tidelock::launch {

void StdinFeed::want(std::uint64_t piece) {
  if (piece == pieces_) wanted_ = true;
  if (piece + 1 == pieces_) handlers_.deliver(piece, latest_);
}

void StdinFeed::tick() {
  // In the background, what is typed is meant for the shell.
  if (!wanted_ || watching_ ||
      (isatty(STDIN_FILENO) != 0 && tcgetpgrp(STDIN_FILENO) != getpgrp())) {
    return;
  }
  // Files, which epoll does not take, are always ready.
  pollfd readable{.fd = STDIN_FILENO, .events = POLLIN};
  if (poll(&readable, 1, 0) > 0) return read_piece();
  watching_ = true;
  poller_.watch(STDIN_FILENO, EPOLLIN, [this](std::uint32_t) {
    poller_.forget(STDIN_FILENO);
    watching_ = false;
  });
}

void StdinFeed::read_piece() {
  std::string text(65536, '\0');
  const ssize_t count = read(STDIN_FILENO, text.data(), text.size());
  if (count < 0 && errno == EAGAIN) return;
  wanted_ = false;
  // nohup leaves an input that cannot be read, and a terminal that has closed gives an error.
  if (const int error = errno; count < 0 && error != EBADF && !is_terminal_) {
    return handlers_.failed(error);
  }
  text.resize(std::max<ssize_t>(count, 0));
  latest_ = std::move(text);
  handlers_.deliver(pieces_++, latest_);
}

}  // namespace tidelock::launch
