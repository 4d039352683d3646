// Where the calling thread may run, on kernels with any number of processors.
#pragma once

#include <sched.h>

#include <array>
#include <vector>

#include "base/fd.hpp"

namespace tidelock {

// The kernel wants room for all the processors that it could ever have, which is at most 8,192.
inline constexpr int kMostProcessors = 8192;
using ProcessorMask = std::array<cpu_set_t, kMostProcessors / CPU_SETSIZE>;

// By the kernel's numbers.
inline std::vector<int> allowed_processors() {
  ProcessorMask mask;
  checked(sched_getaffinity(0, sizeof mask, mask.data()), "sched_getaffinity");
  std::vector<int> processors;
  for (int processor = 0; processor < kMostProcessors; ++processor) {
    if (CPU_ISSET_S(processor, sizeof mask, mask.data())) processors.push_back(processor);
  }
  return processors;
}

// An empty list leaves the thread where it may run now. Allocates nothing.
inline void bind_thread(const std::vector<int>& processors) {
  ProcessorMask mask{};
  for (const int processor : processors) CPU_SET_S(processor, sizeof mask, mask.data());
  if (!processors.empty()) sched_setaffinity(0, sizeof mask, mask.data());
}

}  // namespace tidelock
