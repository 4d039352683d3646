// Ends the job from one rank, with its buffered output written first.
#include <fmt/format.h>

#include <csignal>
#include <cstdio>
#include <thread>

#include "mpi/port/channel.hpp"
#include "mpi/port/flush.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/srun_task.hpp"
#include "mpi/port/teams.hpp"

namespace tidelock::mpi::port {
namespace {

constexpr Time kTimeForNews = 1s;

int exit_status = 0;

[[noreturn]] void leave() {
  if (channel.mailbox != nullptr) {
    channel.outbox.publish();
    hurry();
  }
  stay_as_srun_task(exit_status);
  _exit(exit_status);
}

// A lock's report can come before the news of how its holder died, or with no death at all.
void await_news_of_death() {
  const Entry entry;
  for (Time waited{}; !any_failed() && waited < kTimeForNews; waited += 1ms) {
    std::this_thread::sleep_for(1ms);
    poll();
  }
}

// As the job's SIGTERM is about to have it do.
[[noreturn]] void die() {
  (void)std::signal(SIGTERM, SIG_DFL);
  (void)std::raise(SIGTERM);
  leave();
}

[[noreturn]] void abort_as(const wire::Abort& abort, std::string_view reason) {
  exit_status = abort.status;
  if (!channel.launched || channel.mailbox == nullptr) {
    fmt::print(stderr, "{}\n", reason);
  } else {
    if (abort.follows_death != 0) await_news_of_death();
    // Its peer only had the signal first, and an abort would cut the last writes short.
    const bool has_lost_peer = abort.follows_death != 0 || any_failed();
    if (has_lost_peer && channel.page->is_saving_to_stop && team_count() == 0)
      flush_output_and(die);
    reason = reason.substr(0, 1024);
    std::byte* body = begin_record(wire::header_for<wire::Abort>(0, channel.rank, reason.size()));
    std::memcpy(wire::put(body, abort), reason.data(), reason.size());
  }
  flush_output_and(leave);
}

}  // namespace

void abort_job(int status, std::string_view reason, bool follows_death) {
  abort_as({.status = status, .follows_death = follows_death}, reason);
}

void abort_whole_job(int status, std::string_view reason) {
  abort_as({.status = status, .is_of_whole_job = 1}, reason);
}

}  // namespace tidelock::mpi::port
