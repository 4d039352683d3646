// All that a member's result depends on.
#pragma once

#include <cstdint>
#include <vector>

namespace ensemble {

struct Model {
  std::uint64_t seed = 1;
  int steps = 400;
  int group = 4;  // tiles in the domain
  int tile = 64;
  std::vector<int> layers = {1, 1, 4, 16, 60};  // of each tracer
  bool noise = false;
};

}  // namespace ensemble
