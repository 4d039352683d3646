#include "engine/local/core_visit.hpp"

#include <cstring>
#include <system_error>
#include <thread>

#include "engine/local/thread_state.hpp"

namespace tidelock::engine {

cpu_set_t CoreVisit::reachable() {
  cpu_set_t cores;
  std::memset(&cores, 0xff, sizeof cores);
  std::thread([&] {
    sched_setaffinity(0, sizeof cores, &cores);
    if (sched_getaffinity(0, sizeof cores, &cores) != 0) CPU_ZERO(&cores);
  }).join();
  return cores;
}

CoreVisit::CoreVisit(std::uint32_t core)
    : state_(std::make_shared<std::atomic<State>>(State::kUnderWay)) {
  try {
    std::thread([core, state = state_] { *state = go_to(core); }).detach();
  } catch (const std::system_error&) {
    cpu_set_t home;
    sched_getaffinity(0, sizeof home, &home);
    *state_ = go_to(core);
    sched_setaffinity(0, sizeof home, &home);
  }
}

CoreVisit::State CoreVisit::go_to(std::uint32_t core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  const bool there = sched_setaffinity(0, sizeof only, &only) == 0 &&
                     static_cast<std::uint32_t>(sched_getcpu()) == core;
  return there ? State::kArrived : State::kFailed;
}

// Whichever comes first will do: the rank's own word, or a turn on its core. If that core
// has been taken from the job, only the kernel can say that the rank has lost it too.
void halt_stores(pid_t process, std::uint32_t core, const std::function<bool()>& has_noticed) {
  std::optional<CoreVisit> visit;
  while (!has_noticed()) {
    // A number that is no core was not left by a guarded store.
    if (core >= CPU_SETSIZE || static_cast<std::uint32_t>(sched_getcpu()) == core) return;
    if (visit && visit->failed() && has_left_core(process, core)) return;
    if (!visit || visit->failed()) visit.emplace(core);
    if (visit->arrived()) return;
    sched_yield();
  }
}

}  // namespace tidelock::engine
