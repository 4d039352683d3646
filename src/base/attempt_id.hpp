// Names one start of a team, or of a member of an ensemble.
#pragma once

#include <compare>
#include <cstdint>

namespace tidelock {

struct AttemptId {
  std::uint32_t member = 0;  // its place in the list, or the team's number
  std::uint32_t number = 0;  // from 1

  // A token gets at most one world, so no attempt starts twice, whoever asks for it.
  std::uint64_t token() const { return std::uint64_t{member} << 32 | number; }
  // From the entry of its world, or of one of its ranks.
  static AttemptId of(const auto& entry) {
    return {static_cast<std::uint32_t>(entry.token >> 32), static_cast<std::uint32_t>(entry.token)};
  }

  friend auto operator<=>(const AttemptId&, const AttemptId&) = default;
};

}  // namespace tidelock
