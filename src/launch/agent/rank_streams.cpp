#include "launch/agent/rank_streams.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/clock.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kLongestWholeLine = 1 << 20;
constexpr std::int64_t kPipeful = 65536;
constexpr Time kPromptDelay = 100ms;

}  // namespace

RankStreams::RankStreams(const Plan& plan, std::vector<RankSpec>& ranks, engine::Poller& poller,
                         Sink sink)
    : plan_(plan), poller_(poller), sink_(std::move(sink)) {
  for (RankSpec& spec : ranks) {
    open_output(spec, plan.output, plan.hosts[plan.machine_of[spec.rank]].name,
                std::bind_front(&RankStreams::add_source, this));
    if (spec.rank == 0 && plan.reads_stdin) spec.input = open_input();
  }
}

// The end of a file needs no proof.
Fd RankStreams::open_input() {
  struct stat about {};
  fstat(STDIN_FILENO, &about);
  Pipe pipe = make_pipe();
  set_nonblocking(pipe.write.get());
  if (!plan_.inherits_stdin()) {
    input_ = std::move(pipe.write);
    return std::move(pipe.read);
  }
  Fd inherited(checked(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "dup"));
  int type = 0;  // a socket's records cannot be read in pieces
  socklen_t length = sizeof type;
  getsockopt(STDIN_FILENO, SOL_SOCKET, SO_TYPE, &type, &length);
  if (!S_ISFIFO(about.st_mode) && type != SOCK_STREAM) return inherited;
  tap_.emplace(std::move(inherited), S_ISSOCK(about.st_mode), std::move(pipe.write), poller_,
               sink_.input_closed);
  return std::move(pipe.read);
}

void RankStreams::add_source(RankPipe given) {
  watch(sources_.emplace_back(Source{given.rank, given.stream, std::move(given.pipe)}));
}

Fd RankStreams::listen_for_later_ranks() {
  auto [own_end, engine_end] = sockets_for_pipes();
  later_pipes_ = std::move(own_end);
  poller_.watch(later_pipes_.get(), EPOLLIN, [this](std::uint32_t) { take_later_pipes(); });
  return std::move(engine_end);
}

void RankStreams::take_later_pipes() {
  while (auto pipe = receive_pipe(later_pipes_)) add_source(*std::move(pipe));
}

void RankStreams::watch(Source& source) {
  poller_.watch(source.pipe.get(), EPOLLIN, [this, &source](std::uint32_t) {
    if (!sink_.has_room()) {
      poller_.forget(source.pipe.get());
      parked_.push_back(&source);
    } else if (!read_some(source) && errno != EAGAIN) {
      pass_on(source, source.unfinished_line.size());
      poller_.forget(source.pipe.get());
      sources_.remove_if([&](const Source& each) { return &each == &source; });
    }
  });
}

// When this returns false, errno is EAGAIN unless the stream has ended.
bool RankStreams::read_some(Source& source) {
  std::array<char, kPipeful> buffer;
  errno = 0;
  const ssize_t count = read(source.pipe.get(), buffer.data(), buffer.size());
  if (count <= 0) return false;
  source.last_read = read_clock();
  std::string& text = source.unfinished_line;
  text.append(buffer.data(), count);
  const std::size_t whole = text.rfind('\n') + 1;
  pass_on(source, text.size() - whole > kLongestWholeLine ? text.size() : whole);
  return true;
}

void RankStreams::pass_on(Source& source, std::size_t length) {
  if (length == 0) return;
  sink_.output(source.rank, source.stream, source.unfinished_line.substr(0, length));
  source.unfinished_line = source.unfinished_line.substr(length);
}

void RankStreams::tick(Time now) {
  if (!parked_.empty() && sink_.has_room()) {
    for (Source* source : std::exchange(parked_, {})) watch(*source);
  }
  // Somebody at a terminal must see rank 0's prompt, which has no newline.
  for (Source& source : sources_) {
    if (source.rank != 0) break;
    if (plan_.output.shows_prompts.at(source.stream) && now - source.last_read > kPromptDelay)
      pass_on(source, source.unfinished_line.size());
  }
}

bool RankStreams::holds_output() {
  take_later_pipes();
  return std::ranges::any_of(sources_, [](const Source& source) {
    return !source.unfinished_line.empty() || unread_bytes(source.pipe) > 0;
  });
}

void RankStreams::flush(Rank first, Rank end) {
  take_later_pipes();
  for (Source& source : sources_) {
    if (source.rank < first || source.rank >= end) continue;
    // What is left running may print for ever.
    for (std::int64_t left = unread_bytes(source.pipe); left > 0; left -= kPipeful)
      read_some(source);
    pass_on(source, source.unfinished_line.size());
  }
}

void RankStreams::drain() {
  tap_.reset();
  take_later_pipes();
  for (Source& source : sources_) {
    while (source.pipe && read_some(source)) {
    }
    pass_on(source, source.unfinished_line.size());
  }
}

void RankStreams::ask_for_input() const {
  if (input_ && unwritten_input_.empty()) sink_.input_wanted(pieces_);
}

bool RankStreams::input_is_used_up() const {
  if (tap_) return tap_->is_used_up();
  if (!input_ || !unwritten_input_.empty()) return false;
  pollfd closed{.fd = input_.get()};
  return poll(&closed, 1, 0) == 0 && unread_bytes(input_) == 0;
}

void RankStreams::confirm_end_of_input() {
  if (tap_) tap_->confirm_end();
}

void RankStreams::end_input() {
  if (input_ && !unwritten_input_.empty()) poller_.forget(input_.get());
  input_.reset();
}

void RankStreams::give_input(std::uint64_t piece, std::string text) {
  if (!input_ || piece != pieces_) return;
  if (text.empty()) return end_input();
  ++pieces_;
  unwritten_input_ = std::move(text);
  poller_.watch(input_.get(), EPOLLOUT, [this](std::uint32_t) { write_input(); });
}

void RankStreams::write_input() {
  const ssize_t count = write(input_.get(), unwritten_input_.data(), unwritten_input_.size());
  if (count < 0) {
    if (errno != EAGAIN) end_input();
    return;
  }
  unwritten_input_.erase(0, count);
  if (!unwritten_input_.empty()) return;
  poller_.forget(input_.get());
  ask_for_input();
}

}  // namespace tidelock::launch
