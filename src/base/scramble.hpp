// Mixes the bits of a number, in the same way on every machine.
#pragma once

#include <cstdint>

namespace tidelock {

constexpr std::uint64_t scramble(std::uint64_t bits) {
  for (int round = 0; round < 3; ++round) bits = (bits ^ (bits >> 31)) * 0x9e3779b97f4a7c15 + 1;
  return bits;
}

}  // namespace tidelock
