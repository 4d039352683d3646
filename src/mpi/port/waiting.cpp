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

}  // namespace

bool Waiting::is_due() {
  const Time now = read_coarse_clock();
  if (began_ == Time{}) began_ = noted_ = now;
  if (now - noted_ < kNoteEvery) return false;
  noted_ = now;
  return true;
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
