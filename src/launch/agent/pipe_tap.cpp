#include "launch/agent/pipe_tap.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <climits>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

using Piece = std::array<char, PIPE_BUF>;

ssize_t move(const Fd& from, const Fd& to, std::size_t most) {
  return splice(from.get(), nullptr, to.get(), nullptr, most, SPLICE_F_NONBLOCK);
}

void match_size(const Fd& pipe, const Fd& other) {
  const int size = fcntl(other.get(), F_GETPIPE_SZ);
  if (fcntl(pipe.get(), F_GETPIPE_SZ) != size) fcntl(pipe.get(), F_SETPIPE_SZ, size);
}

bool has_no_writer(const Fd& pipe) {
  pollfd state{.fd = pipe.get()};
  return poll(&state, 1, 0) > 0;
}

}  // namespace

PipeTap::PipeTap(Fd source, bool is_socket, Fd to_rank, engine::Poller& poller,
                 std::function<void(int)> on_closed)
    : source_(std::move(source)),
      is_socket_(is_socket),
      to_rank_(std::move(to_rank)),
      null_(open_null()),
      poller_(poller),
      on_closed_(std::move(on_closed)) {
  poller_.watch(source_.get(), EPOLLIN | EPOLLRDHUP | EPOLLET, [this](std::uint32_t events) {
    if ((events & (EPOLLHUP | EPOLLRDHUP)) != 0 && (events & EPOLLERR) == 0) on_closed_(0);
    pass_on();
  });
  poller_.watch(to_rank_.get(), EPOLLOUT | EPOLLET,
                [this](std::uint32_t events) { (events & EPOLLERR) != 0 ? close() : pass_on(); });
}

void PipeTap::confirm_end() {
  end_is_confirmed_ = true;
  pass_on();
}

void PipeTap::pass_on() {
  if (!to_rank_ || has_failed_ || has_shown_end_) return;
  take_what_was_read();
  if (shown_ > 0 && is_socket_) return;
  const bool had_shown = shown_ > 0;
  const ssize_t count = is_socket_ ? show_from_socket() : show_from_pipe();
  const int error = count < 0 ? errno : 0;
  shown_ += std::max<ssize_t>(count, 0);
  has_had_input_ = has_had_input_ || count > 0;
  has_failed_ = error == ECONNRESET || error == ETIMEDOUT;
  const bool was_used_up = std::exchange(is_used_up_, (count == 0 && !had_shown) || has_failed_);
  if (has_failed_) return on_closed_(error);
  // Any other error means that it never could be read, as under nohup.
  if (is_used_up_ ? end_is_confirmed_ : error != 0 && error != EAGAIN) return close();
  if (is_used_up_ && !was_used_up) on_closed_(0);
  if (end_is_confirmed_ && !is_socket_ && has_no_writer(source_) && unread_bytes(source_) == shown_)
    show_end();
}

// A pipe of the least size has room only when it is empty, so the poller tells when it was read.
// The rank may have enlarged it.
ssize_t PipeTap::show_from_socket() {
  fcntl(to_rank_.get(), F_SETPIPE_SZ, 1);
  Piece piece;
  const ssize_t count = recv(source_.get(), piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
  return count > 0 ? write(to_rank_.get(), piece.data(), count) : count;
}

// The poller tells of a read only if the rank's pipe was full, so that must be whenever the source
// is. tee() copies from the start, so what was shown before is dropped on the way.
ssize_t PipeTap::show_from_pipe() {
  match_size(copy_.write, source_);
  match_size(to_rank_, copy_.write);
  const ssize_t copied = tee(source_.get(), copy_.write.get(), INT_MAX, SPLICE_F_NONBLOCK);
  if (copied <= 0) return copied;
  move(copy_.read, null_, shown_);
  const ssize_t count = move(copy_.read, to_rank_, INT_MAX);
  const int error = errno;
  move(copy_.read, null_, INT_MAX);
  errno = error;
  return count;
}

// Nothing would tell when the rank has read the rest. A reading end still shows what it has left.
void PipeTap::show_end() {
  Fd reading_end(open(formatted("/proc/self/fd/{}", to_rank_.get()).c_str(),
                      O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!reading_end) return;
  poller_.forget(to_rank_.get());
  to_rank_ = std::move(reading_end);
  has_shown_end_ = true;
}

// Another reader of the source may have come first, so this must not wait.
void PipeTap::take_what_was_read() {
  Piece piece;
  const std::size_t count = shown_ - std::min(shown_, unread_bytes(to_rank_));
  shown_ -= count;
  if (count == 0) return;
  is_socket_ ? recv(source_.get(), piece.data(), count, MSG_DONTWAIT) : move(source_, null_, count);
}

void PipeTap::close() {
  if (!to_rank_) return;
  take_what_was_read();
  poller_.forget(source_.get());
  if (!has_shown_end_) poller_.forget(to_rank_.get());
  source_.reset();
  to_rank_.reset();
}

}  // namespace tidelock::launch
