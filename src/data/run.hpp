// The one shape in which both datatypes and the wire describe scattered bytes.
#pragma once

#include <cstdint>

namespace tidelock {

// `count` blocks of `length` bytes. The first starts at `offset`, and each later one `stride`
// bytes after the one before.
struct Run {
  std::int64_t offset = 0;
  std::int64_t length = 0;
  std::int64_t count = 1;
  std::int64_t stride = 0;

  std::int64_t bytes() const { return length * count; }
};
static_assert(sizeof(Run) == 32);

}  // namespace tidelock
