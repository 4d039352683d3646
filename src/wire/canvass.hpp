// Questions by which a rank confirms other ranks' locks, so that it may change a file.
// docs/internals/file-design.md says what they are for.
#pragma once

#include "wire/record.hpp"

namespace tidelock::wire {

// The destination's engine answers in its place, unless the topic says otherwise.
struct Canvass {
  static constexpr Kind kKind = Kind::kCanvass;

  enum class Topic : std::uint64_t {
    kLosers,  // the value has the bit_of() each rank that may ever have lost a lock there
    // For the rank itself, unless it has none. The value is an error's class, and the text its
    // message.
    kConfirmLocks,
    // A rank says these of itself.
    kHasNoLock,
    kHasLock,
    kMayLoseElsewhere,  // at a machine that its family does not ask
  };

  static constexpr std::uint64_t bit_of(Rank rank) { return std::uint64_t{1} << rank % 64; }

  std::uint64_t number = 0;
  Topic topic{};
};

// Followed by text.
struct CanvassAnswer {
  static constexpr Kind kKind = Kind::kCanvassAnswer;
  std::uint64_t number = 0;
  std::uint64_t value = 0;
};

}  // namespace tidelock::wire
