// With which pairs of machines one machine shares its lists, as a Bloom filter. After it has fallen
// silent and two others have failed, this shows whether it may have the last copy of a list.
#pragma once

#include <algorithm>
#include <array>

#include "base/ids.hpp"
#include "base/scramble.hpp"

namespace tidelock::protocol::cluster {

struct Fellows {
  using Mark = std::uint8_t;

  static Mark mark_of(MachineId one, MachineId other) {
    return scramble(std::uint64_t{std::min(one, other)} << 32 | std::max(one, other)) >> 56;
  }
  bool has(Mark mark) const { return (bits[mark / 8] >> mark % 8 & 1) != 0; }
  void flip(Mark mark) { bits[mark / 8] ^= 1 << mark % 8; }
  void merge(const Fellows& other) {
    std::ranges::transform(bits, other.bits, bits.begin(), std::bit_or());
  }
  bool operator==(const Fellows&) const = default;

  std::array<std::uint8_t, 32> bits{};
};

}  // namespace tidelock::protocol::cluster
