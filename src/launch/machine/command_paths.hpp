// Relative paths in a prepare or check command. It runs in the attempt's folder `own`, but may
// begin with a path from `origin`, where the ensemble was started. These wait for the file system.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "launch/system/text.hpp"

namespace tidelock::launch {

// Output of this length may have been cut.
inline constexpr std::size_t kMostCommandOutput = 1 << 20;

// Puts `origin` before such a first word, unless `own` has that file. The rest stays as it is.
// The word may use the variables of `settings`.
std::string with_first_word_found(const std::string& text, const Strings& settings,
                                  const std::filesystem::path& origin,
                                  const std::filesystem::path& own);
// For a command that has run: a later one of its programs that only `origin` has. The shell may
// have gone on without it, and even succeeded.
std::optional<std::string> missed_program(const std::string& text, const std::string& output,
                                          const std::filesystem::path& origin,
                                          const std::filesystem::path& own);

}  // namespace tidelock::launch
