// Splitting text, and reading the numbers that users type.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "launch/system/user_error.hpp"

namespace tidelock::launch {

using Strings = std::vector<std::string>;
using Variables = std::map<std::string, std::string>;

Strings split_keeping_empty(std::string_view text, std::string_view separators);
Strings split(std::string_view text, std::string_view separators);
std::string quote_for_shell(const std::string& word);

// These throw UserError, with a message that names `what`.
long parse_integer(std::string_view text, std::string_view what, long least, long most);
double parse_seconds(std::string_view text, std::string_view what, double least);

}  // namespace tidelock::launch
