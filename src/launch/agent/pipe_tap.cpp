#include "launch/agent/pipe_tap.hpp"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include <array>

#include "base/clock.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

using Piece = std::array<char, 64 << 10>;

// So that the writer can go on while the rank reads a piece.
constexpr int kLeastSourceBytes = 4 * sizeof(Piece);

}  // namespace

PipeTap::PipeTap(Fd source, bool is_socket, Fd to_rank, engine::Poller& poller,
                 std::function<void(int)> on_closed)
    : source_(std::move(source)),
      is_socket_(is_socket),
      to_rank_(std::move(to_rank)),
      null_(open_null()),
      timer_(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      poller_(poller),
      on_closed_(std::move(on_closed)) {
  poller_.watch(source_.get(), EPOLLIN | EPOLLRDHUP | EPOLLET, [this](std::uint32_t events) {
    if ((events & (EPOLLHUP | EPOLLRDHUP)) != 0 && (events & EPOLLERR) == 0) on_closed_(0);
    pass_on();
  });
  poller_.watch(to_rank_.get(), EPOLLOUT | EPOLLET,
                [this](std::uint32_t events) { (events & EPOLLERR) != 0 ? close() : pass_on(); });
  poller_.watch(timer_.get(), EPOLLIN | EPOLLET, [this](std::uint32_t) { pass_on(); });
  if (!is_socket_ && fcntl(source_.get(), F_GETPIPE_SZ) < kLeastSourceBytes)
    fcntl(source_.get(), F_SETPIPE_SZ, kLeastSourceBytes);
}

void PipeTap::confirm_end() {
  end_is_confirmed_ = true;
  pass_on();
}

void PipeTap::pass_on() {
  if (!to_rank_ || has_failed_) return;
  if (unread_bytes(to_rank_) > 0) return look_again();
  take_what_was_read();
  const ssize_t count = show_piece();
  const int error = count < 0 ? errno : 0;
  shown_ = std::max<ssize_t>(count, 0);
  if (count > 0) {
    has_had_input_ = true;
    shown_at_ = read_clock();
    look_again();
  }
  has_failed_ = error == ECONNRESET || error == ETIMEDOUT;
  const bool was_used_up = std::exchange(is_used_up_, count == 0 || has_failed_);
  if (has_failed_) return on_closed_(error);
  // Any other error means that it never could be read, as under nohup.
  if (is_used_up_ ? end_is_confirmed_ : error != 0 && error != EAGAIN) return close();
  if (is_used_up_ && !was_used_up) on_closed_(0);
}

// Nothing tells a writer that its pipe has become empty. The longer the rank takes, the less a late
// look costs it.
void PipeTap::look_again() {
  const Time wait = std::min<Time>(100us + (read_clock() - shown_at_) / 8, 100ms);
  const itimerspec once{.it_value = {.tv_nsec = wait / 1ns}};
  timerfd_settime(timer_.get(), 0, &once, nullptr);
}

ssize_t PipeTap::show_piece() {
  Piece piece;
  if (!is_socket_) return tee(source_.get(), to_rank_.get(), piece.size(), SPLICE_F_NONBLOCK);
  const ssize_t count = recv(source_.get(), piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
  return count > 0 ? write(to_rank_.get(), piece.data(), count) : count;
}

// Another reader of the source may have come first, so this must not wait.
void PipeTap::take_what_was_read() {
  Piece piece;
  const std::size_t count = shown_ - std::min(shown_, unread_bytes(to_rank_));
  shown_ = 0;
  if (count == 0) return;
  is_socket_ ? recv(source_.get(), piece.data(), count, MSG_DONTWAIT)
             : splice(source_.get(), nullptr, null_.get(), nullptr, count, SPLICE_F_NONBLOCK);
}

void PipeTap::close() {
  if (!to_rank_) return;
  take_what_was_read();
  for (Fd* end : {&source_, &to_rank_, &timer_}) {
    poller_.forget(end->get());
    end->reset();
  }
}

}  // namespace tidelock::launch
