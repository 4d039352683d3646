// The table at the start of a saved state, which gives the label and size of each array after it.
// docs/internals/checkpoint-format.md describes its bytes.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi::state {

inline constexpr std::size_t kLongestLabel = 63;

// Each array starts at a multiple of 8 bytes.
constexpr std::int64_t padding_after(std::int64_t bytes) { return -bytes & 7; }

struct Contents {
  struct Extent {
    std::int64_t offset = 0;
    std::int64_t bytes = 0;
  };

  static constexpr std::size_t kHeadBytes = 16;

  // How long the table is that starts with these bytes. None if they are no table's.
  static std::optional<std::int64_t> length_from(Bytes head);
  // None unless it describes a segment of that size.
  static std::optional<Contents> decode(Bytes table, std::int64_t segment_bytes);
  std::vector<std::byte> encode() const;

  std::optional<Extent> find(std::string_view label) const;
  // For a message: the first way in which `saved` differs from this. Empty if there is none.
  std::string difference_from(const Contents& saved) const;

  std::map<std::string, std::int64_t, std::less<>> sizes;  // in the order of the arrays
};

}  // namespace tidelock::mpi::state
