// The tree along which machines start and end a job together. Position 0 is its root.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tidelock {

inline constexpr std::uint32_t kTreeFanOut = 16;

constexpr std::uint32_t tree_parent(std::uint32_t position) { return (position - 1) / kTreeFanOut; }

// The first child, and the position after the last, in a tree of `size` positions.
constexpr std::pair<std::uint32_t, std::uint32_t> tree_children(std::uint32_t position,
                                                                std::size_t size) {
  const std::size_t first = std::size_t{position} * kTreeFanOut + 1;
  return {std::min(first, size), std::min(first + kTreeFanOut, size)};
}

}  // namespace tidelock
