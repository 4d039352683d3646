#include "engine/local/core_visit.hpp"

#include <cstring>
#include <system_error>
#include <thread>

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
    std::thread([core, state = state_] {
      cpu_set_t only;
      CPU_ZERO(&only);
      CPU_SET(core, &only);
      const bool there = sched_setaffinity(0, sizeof only, &only) == 0 &&
                         static_cast<std::uint32_t>(sched_getcpu()) == core;
      *state = there ? State::kArrived : State::kFailed;
    }).detach();
  } catch (const std::system_error&) {
    *state_ = State::kFailed;
  }
}

}  // namespace tidelock::engine
