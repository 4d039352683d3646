// Named points, which a test can wait for or hold a thread at: see tests/README.md. Only a library
// that the test preloads defines the function. Without it, a point costs one load and one branch.
#pragma once

extern "C" [[gnu::weak, gnu::visibility("default")]] void tidelock_point(const char* name);

namespace tidelock {

inline void point(const char* name) {
  if (tidelock_point != nullptr) [[unlikely]] {
    tidelock_point(name);
  }
}

}  // namespace tidelock
