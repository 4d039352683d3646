#include "launch/system/text.hpp"

#include <boost/algorithm/string.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

template <class Number>
bool parse_whole(std::string_view text, Number& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size();
}

}  // namespace

std::string quote_for_shell(const std::string& word) {
  return formatted("'{}'", boost::replace_all_copy(word, "'", "'\\''"));
}

long parse_integer(std::string_view text, std::string_view what, long least, long most) {
  long value = 0;
  if (parse_whole(text, value) && value >= least && value <= most) return value;
  throw UserError(
      formatted("{} needs a whole number from {} to {}, not '{}'", what, least, most, text));
}

double parse_seconds(std::string_view text, std::string_view what, double least) {
  constexpr double kMost = 1e9;  // so that nanoseconds fit in 64 bits
  double value = 0;
  if (parse_whole(text, value) && value >= least && value <= kMost) return value;
  throw UserError(
      formatted("{} needs a number of seconds, at least {}, not '{}'", what, least, text));
}

Strings split_keeping_empty(std::string_view text, std::string_view separators) {
  Strings pieces;
  boost::split(pieces, text, [&](char c) { return separators.find(c) != std::string_view::npos; });
  return pieces;
}

Strings split(std::string_view text, std::string_view separators) {
  Strings pieces = split_keeping_empty(text, separators);
  std::erase(pieces, "");
  return pieces;
}

}  // namespace tidelock::launch
