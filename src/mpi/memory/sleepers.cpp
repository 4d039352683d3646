#include "mpi/memory/sleepers.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cinttypes>
#include <cstdio>
#include <thread>

#include "base/fd.hpp"
#include "base/format.hpp"
#include "base/futex.hpp"
#include "base/threads.hpp"

namespace tidelock::mpi::memory {
namespace {

// Much more processor time than a thread needs between finding a word's page and falling asleep.
constexpr Time kEntry = std::chrono::microseconds(500);
// These are newer than some of the systems' headers.
constexpr long kWaitOnSeveral = 449;
constexpr int kLockInheritingPriority2 = 13;

// What a thread is doing in the kernel.
struct Call {
  enum class State : std::uint8_t { kHidden, kRunning, kAtRest };

  State state = State::kAtRest;
  long number = -1;
  std::uintptr_t first = 0;  // arguments
  std::uintptr_t second = 0;

  bool concerns(const Extent& pages) const { return first >= pages.start && first < pages.end; }
};

Call call_of(pid_t thread) {
  const Fd file(
      open(formatted("/proc/self/task/{}/syscall", thread).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> line{};
  if (!file || read(file.get(), line.data(), line.size() - 1) < 0) {
    return errno == ENOENT || errno == ESRCH ? Call{} : Call{Call::State::kHidden};
  }
  Call call;
  // NOLINTNEXTLINE(cert-err34-c): the kernel wrote these numbers
  if (std::sscanf(line.data(), "%ld %" SCNxPTR " %" SCNxPTR, &call.number, &call.first,
                  &call.second) == 0) {
    call.state = Call::State::kRunning;
  }
  return call;
}

// Very late for a thread that has ended.
Time processor_time(pid_t thread) {
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6);
  timespec used{};
  if (clock_gettime(clock, &used) != 0) return Time::max();
  return std::chrono::seconds(used.tv_sec) + Time(used.tv_nsec);
}

// Waits until the thread is asleep, or has left whatever call it was entering at `used`.
Call settled_call_of(pid_t thread, Time used) {
  for (;; std::this_thread::sleep_for(kEntry / 4)) {
    const bool moved_on = used == Time::max() || processor_time(thread) - used > kEntry;
    const Call call = call_of(thread);
    if (call.state != Call::State::kRunning || moved_on) return call;
  }
}

void wake(int arena, std::uint64_t offset) {
  const std::size_t page = getpagesize();
  void* old = mmap(nullptr, page, PROT_READ | PROT_WRITE, MAP_SHARED, arena,
                   static_cast<off_t>(offset / page * page));
  if (old == MAP_FAILED) return;
  futex_wake_all(static_cast<std::atomic<std::uint32_t>*>(old)[offset % page / 4]);
  munmap(old, page);
}

}  // namespace

bool sleepers_can_be_woken(const Extent& pages) {
  const auto is_beyond_reach = [&](pid_t thread) {
    const Call call = call_of(thread);
    const int command = static_cast<int>(call.second) & ~FUTEX_CLOCK_REALTIME;
    return call.state == Call::State::kHidden || call.number == kWaitOnSeveral ||
           (call.number == SYS_futex && call.concerns(pages) &&
            (command == FUTEX_LOCK_PI || command == kLockInheritingPriority2));
  };
  const std::vector<pid_t> threads = threads_of(getpid());
  return !threads.empty() && std::ranges::none_of(threads, is_beyond_reach);
}

// A wait has several call numbers, one of them after a stop, and a needless wake-up is harmless. So
// any call counts whose first argument lies in the pages.
void wake_sleepers(int arena, const Extent& pages) {
  std::vector<std::pair<pid_t, Time>> threads;
  for (const pid_t thread : threads_of(getpid()))
    threads.emplace_back(thread, processor_time(thread));
  for (const auto& [thread, used] : threads) {
    const Call call = settled_call_of(thread, used);
    if (call.concerns(pages)) wake(arena, pages.offset + (call.first - pages.start));
  }
}

}  // namespace tidelock::mpi::memory
