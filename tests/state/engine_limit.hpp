// Makes a rank's engine short of memory.
#pragma once

#include <sys/resource.h>

#include "harness/program.hpp"

namespace test {

// Leaves this rank's engine that much for copies, beyond the 32 MiB that it never takes.
inline void limit_engine(rlim_t mib) {
  const rlimit limit{(memory_kib(getppid(), "VmData") << 10) + ((32 + mib) << 20), RLIM_INFINITY};
  CHECK(prlimit(getppid(), RLIMIT_DATA, &limit, nullptr) == 0);
}

}  // namespace test
