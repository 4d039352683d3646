#include "mpi/port/spare_core.hpp"

#include <sched.h>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

// A move costs the engine its caches, so it must be rare among ranks that only communicate.
constexpr Time kLongestYield = 100us;
constexpr Time kLookEvery = kLongestYield / 4;

}  // namespace

void offer_core() {
  static thread_local Time looked{};
  wire::MachinePage& page = *channel.page;
  if (!page.temper.crowded) return;
  const Time now = read_clock();
  if (now - looked < kLookEvery) return;
  looked = now;
  Time since = page.engine_yielded_at.load(std::memory_order_relaxed);
  if (since == Time::zero() || now - since < kLongestYield) return;
  if (!page.engine_yielded_at.compare_exchange_strong(since, now)) return;
  cpu_set_t mine;
  if (sched_getaffinity(0, sizeof mine, &mine) == 0) {
    sched_setaffinity(page.engine_pid, sizeof mine, &mine);
  }
}

}  // namespace tidelock::mpi::port
