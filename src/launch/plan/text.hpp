// Reading what users type. Each function throws UserError with a message that names `what`.
#pragma once

#include <string_view>

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

inline constexpr long kMaxRanks = 1 << 20;

std::string read_file(const std::string& path, std::string_view what);
long parse_integer(std::string_view text, std::string_view what, long least, long most);
double parse_seconds(std::string_view text, std::string_view what, double least);
Strings split_keeping_empty(std::string_view text, std::string_view separators);
Strings split(std::string_view text, std::string_view separators);

}  // namespace tidelock::launch
