// Takes apart the text that gfortran prints, which has nested brackets and quoted strings.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace tidelock::fortran::check {

using Text = std::string_view;

inline bool contains(Text text, Text part) { return text.find(part) != Text::npos; }
Text trimmed(Text text);
// Returns whether `text` began with it. The rest is trimmed.
bool remove_prefix(Text& text, Text prefix);
// Removes and returns what comes before the first of `ends`, which stays.
Text take_until(Text& text, Text ends);
Text take_line(Text& text);
// Removes the bracketed group that `text` starts with, and returns its inside.
Text take_group(Text& text);
// Trimmed pieces. A separator within brackets or quotes does not count.
std::vector<Text> split(Text text, char separator);
// Its words, but a component such as `p:cells % u` stays whole.
std::vector<Text> terms_in(Text text);
// The value of an integer constant, such as 4 or -1_8.
std::optional<std::int64_t> integer_in(Text text);

}  // namespace tidelock::fortran::check
