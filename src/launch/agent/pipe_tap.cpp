#include "launch/agent/pipe_tap.hpp"

#include <fcntl.h>
#include <sys/epoll.h>

#include <climits>

#include "launch/system/files.hpp"

namespace tidelock::launch {

PipeTap::PipeTap(Fd source, Fd to_rank, engine::Poller& poller, std::function<void()> on_closed)
    : source_(std::move(source)),
      to_rank_(std::move(to_rank)),
      null_(open_null()),
      poller_(poller),
      on_closed_(std::move(on_closed)) {
  // A pipe of the least size has room only when it is empty, so the poller tells when it was read.
  checked(fcntl(to_rank_.get(), F_SETPIPE_SZ, 1), "fcntl");
  poller_.watch(source_.get(), EPOLLIN | EPOLLET, [this](std::uint32_t events) {
    if ((events & EPOLLHUP) != 0) on_closed_();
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
  if (!to_rank_ || unread_bytes(to_rank_) > 0) return;
  take_what_was_read();
  const ssize_t count = tee(source_.get(), to_rank_.get(), INT_MAX, SPLICE_F_NONBLOCK);
  shown_ = std::max<ssize_t>(count, 0);
  has_had_input_ = has_had_input_ || count > 0;
  is_used_up_ = count == 0;
  if (count < 0 && errno == EBADF) close();  // it cannot be read, as under nohup
  if (is_used_up_) end_is_confirmed_ ? close() : on_closed_();
}

void PipeTap::take_what_was_read() {
  const std::size_t count = std::exchange(shown_, 0) - unread_bytes(to_rank_);
  if (count > 0) splice(source_.get(), nullptr, null_.get(), nullptr, count, SPLICE_F_NONBLOCK);
}

void PipeTap::close() {
  if (!to_rank_) return;
  take_what_was_read();
  for (Fd* end : {&source_, &to_rank_}) {
    poller_.forget(end->get());
    end->reset();
  }
}

}  // namespace tidelock::launch
