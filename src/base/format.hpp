// fmt::format, with its machinery compiled once and not in every file that formats.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <string>

namespace tidelock {

std::string format_erased(fmt::string_view pattern, fmt::format_args arguments);

template <class... Args>
std::string formatted(fmt::format_string<Args...> pattern, Args&&... arguments) {
#if FMT_VERSION >= 100000
  return format_erased(pattern.get(), fmt::make_format_args(arguments...));
#else
  return format_erased(pattern, fmt::make_format_args(arguments...));
#endif
}

}  // namespace tidelock
