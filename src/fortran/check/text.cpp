#include "fortran/check/text.hpp"

#include <algorithm>
#include <charconv>

namespace tidelock::fortran::check {
namespace {

// Of the character, bracketed group or string that `text` starts with.
std::size_t length_of_first(Text text) {
  int depth = 0;
  bool quoted = false;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '\'') quoted = !quoted;
    if (quoted) continue;
    if (text[i] == '(' || text[i] == '[') ++depth;
    if (text[i] == ')' || text[i] == ']') --depth;
    if (depth <= 0) return i + 1;
  }
  return text.size();
}

Text take(Text& text, std::size_t length) {
  const Text taken = text.substr(0, length);
  text.remove_prefix(taken.size());
  return taken;
}

}  // namespace

Text trimmed(Text text) {
  take(text, text.find_first_not_of(' '));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

bool remove_prefix(Text& text, Text prefix) {
  if (!text.starts_with(prefix)) return false;
  text = trimmed(text.substr(prefix.size()));
  return true;
}

Text take_until(Text& text, Text ends) {
  return take(text, ends.size() == 1 ? text.find(ends[0]) : text.find_first_of(ends));
}

Text take_line(Text& text) {
  const Text line = take_until(text, "\n");
  take(text, 1);
  return line;
}

Text take_group(Text& text) {
  const Text group = take(text, length_of_first(text));
  return group.size() < 2 ? Text() : group.substr(1, group.size() - 2);
}

std::vector<Text> split(Text text, char separator) {
  std::vector<Text> pieces;
  std::size_t start = 0;
  for (std::size_t at = 0; at < text.size(); at += length_of_first(text.substr(at))) {
    if (text[at] != separator) continue;
    pieces.push_back(trimmed(text.substr(start, at - start)));
    start = at + 1;
  }
  pieces.push_back(trimmed(text.substr(start)));
  return pieces;
}

std::vector<Text> terms_in(Text text) {
  std::vector<Text> terms;
  for (const Text word : split(text, ' ')) {
    if (!terms.empty() && (word == "%" || terms.back().ends_with('%'))) {
      terms.back() = {terms.back().begin(), word.end()};
    } else {
      terms.push_back(word);
    }
  }
  return terms;
}

std::optional<std::int64_t> integer_in(Text text) {
  const Text digits = take_until(text, "_");
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  return value;
}

}  // namespace tidelock::fortran::check
