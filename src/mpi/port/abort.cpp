// Ends the job from one rank, with its buffered output written first.
#include <fmt/format.h>

#include <csignal>
#include <cstdio>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

constexpr unsigned kFlushSeconds = 3;

int exit_status = 0;

[[noreturn]] void leave(int /*signal*/ = 0) {
  if (channel.mailbox != nullptr) {
    channel.outbox.publish();
    hurry();
  }
  _exit(exit_status);
}

// Another thread may hold a stream for ever, as one does while it waits for input.
void flush_or_leave() {
  sigset_t alarms;
  sigemptyset(&alarms);
  sigaddset(&alarms, SIGALRM);
  std::signal(SIGALRM, leave);
  pthread_sigmask(SIG_UNBLOCK, &alarms, nullptr);
  alarm(kFlushSeconds);
  std::fflush(stdout);
  std::fflush(nullptr);
}

}  // namespace

void abort_job(int status, std::string_view reason) {
  exit_status = status;
  if (!channel.launched || channel.mailbox == nullptr) {
    fmt::print(stderr, "{}\n", reason);
  } else {
    reason = reason.substr(0, 1024);
    std::byte* body = begin_record(wire::header_for<wire::Abort>(0, channel.rank, reason.size()));
    std::memcpy(wire::put(body, wire::Abort{status}), reason.data(), reason.size());
  }
  flush_or_leave();
  leave();
}

}  // namespace tidelock::mpi::port
