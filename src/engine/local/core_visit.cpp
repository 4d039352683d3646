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

}  // namespace tidelock::engine
