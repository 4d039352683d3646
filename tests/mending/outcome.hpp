// What is kept of a finished member.
#pragma once

#include <cstdint>

#include "common/progress.hpp"
#include "model/tile.hpp"

namespace ensemble {

struct Outcome {
  std::int64_t member;
  Result result;
  Progress progress;
};

}  // namespace ensemble
