// Checks against our own bugs, in every build. A machine that stops is a fault that the job
// survives; one that goes on with a broken invariant may give a wrong answer.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace tidelock {

[[noreturn, gnu::cold]] inline void invariant_broken(const char* claim, const char* file,
                                                     int line) {
  std::fprintf(stderr, "tidelock: internal error at %s:%u: expected that %s\n", file, line, claim);
  std::abort();
}

// Never for what a rank or a peer sent: bad input gets an error.
inline void invariant(bool holds, const char* claim, const char* file = __builtin_FILE(),
                      int line = __builtin_LINE()) {
  if (!holds) [[unlikely]] {
    invariant_broken(claim, file, line);
  }
}

}  // namespace tidelock
