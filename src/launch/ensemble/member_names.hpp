// The file of `--members-from`.
#pragma once

#include "launch/system/text.hpp"

namespace tidelock::launch {

inline constexpr long kMostMembers = 1'000'000;

// Throws UserError, with a message that names `source` and the line.
Strings parse_member_names(std::string_view text, std::string_view source);

}  // namespace tidelock::launch
