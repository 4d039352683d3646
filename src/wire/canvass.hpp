// Questions that a rank puts to many engines or ranks, so that it may change a file.
// docs/file-design.md says what they are for.
#pragma once

#include <string_view>

#include "wire/record.hpp"

namespace tidelock::wire {

// Followed by text. The destination's engine answers in its place, unless the topic says otherwise.
struct Canvass {
  static constexpr Kind kKind = Kind::kCanvass;

  enum class Topic : std::uint64_t {
    kLosers,        // the value has the bit_of() each rank that has ever lost a lock there
    kConfirmLocks,  // for the rank itself. The value is an error's class, and the text its message
    kAddMark,       // the text, on the subject
    kRemoveMark,    // that which was added with this number. There is no answer
    kListMarks,     // of the subject. The value is 1 if some did not fit
  };

  // In a list, each text follows one of these, and ends with a zero.
  static constexpr char kOfLiveRank = '+';
  static constexpr char kOfLostRank = '-';

  static constexpr std::uint64_t bit_of(Rank rank) { return std::uint64_t{1} << rank % 64; }

  std::uint64_t number = 0;
  Topic topic{};
  std::uint64_t subject = 0;
};

// Followed by text.
struct CanvassAnswer {
  static constexpr Kind kKind = Kind::kCanvassAnswer;
  std::uint64_t number = 0;
  std::uint64_t value = 0;
};

inline std::string_view text_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace tidelock::wire
