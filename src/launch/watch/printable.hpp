// Users' text, for a terminal.
#pragma once

#include <string>

namespace tidelock::launch {

// Valid UTF-8, in which control characters are spelled out, so that no terminal obeys them.
std::string printable(const std::string& text);

}  // namespace tidelock::launch
