#include "engine/workers/scheduling.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace tidelock::engine {
namespace {

// The kernel's sched_attr, which the C library declares only from 2.41.
struct Attributes {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t runtime_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;
};

constexpr std::uint64_t kShortestSliceNs = 100'000;

}  // namespace

void ask_for(Precedence precedence) {
  Attributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime_ns = precedence != Precedence::kNone ? kShortestSliceNs : 0;
  static thread_local const bool is_ordinary = attributes.policy == SCHED_OTHER;
  if (is_ordinary) attributes.policy = precedence == Precedence::kNext ? SCHED_BATCH : SCHED_OTHER;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace tidelock::engine
