// Proves that a restartable sequence is over, with no right to inspect the thread that ran it.
//
// A sequence runs on one core from its check to its last store. Once a thread of ours has run on
// that core, whatever ran there before has lost the core, and must repeat its check.
#pragma once

#include <sched.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

namespace tidelock::engine {

class CoreVisit {
 public:
  // The cores that a visit can reach, whatever this process's own affinity.
  static cpu_set_t reachable();

  // Returns at once: a busy core may keep a visitor waiting for a scheduler's slice. But if no
  // thread can be had, the caller goes there itself.
  explicit CoreVisit(std::uint32_t core);

  bool arrived() const { return *state_ == State::kArrived; }
  // The core is out of reach. Another visit may do better.
  bool failed() const { return *state_ == State::kFailed; }

 private:
  enum class State : std::uint8_t { kUnderWay, kArrived, kFailed };

  static State go_to(std::uint32_t core);

  std::shared_ptr<std::atomic<State>> state_;
};

// Returns once a fenced process, whose last guarded store was on `core`, can make no more.
void halt_stores(pid_t process, std::uint32_t core, const std::function<bool()>& has_noticed);

}  // namespace tidelock::engine
