#include "mpi/port/waiting.hpp"

#include <algorithm>
#include <ctime>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

constexpr Time kNoteEvery = 400ms;

// Every blocking call reads it, and it costs less than read_clock().
Time read_coarse_clock() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return std::chrono::seconds(now.tv_sec) + Time(now.tv_nsec);
}

Use use_of(Activity activity) {
  if (activity == Activity::kReceive || activity == Activity::kSend) return Use::kMessage;
  if (activity == Activity::kCollective) return Use::kCollective;
  return activity == Activity::kLock ? Use::kLock : Use::kOtherWait;
}

}  // namespace

bool Waiting::is_due() {
  const Time now = read_coarse_clock();
  if (began_ == Time{}) began_ = noted_ = now;
  if (now - noted_ < kNoteEvery) return false;
  noted_ = now;
  return true;
}

void Waiting::label(const Awaited& awaited, Time began) {
  constexpr Time kReadingTheClock = 30ns;
  idleness.use = use_of(awaited.activity);
  idleness.awaited = awaited.ranks.empty() ? kNobody : awaited.ranks.front();
  // If the thread has lost its core meanwhile, it should not pay for that for long.
  idleness.allowance -= std::min<Time>(read_clock() - began, 100us) + kReadingTheClock;
  is_labelled_ = true;
}

void Waiting::post(const Awaited& awaited) {
  wire::WaitNotice& notice = channel.mailbox->wait_notice;
  const std::size_t count = std::min(awaited.ranks.size(), notice.ranks.size());
  std::copy_n(awaited.ranks.begin(), count, notice.ranks.begin());
  notice.count = count;
  notice.waited = noted_ - began_;
  notice.activity = awaited.activity;
  posted_ = true;
}

}  // namespace tidelock::mpi::port
