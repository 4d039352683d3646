#include "launch/ensemble/member_names.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <climits>

#include "base/format.hpp"
#include "launch/watch/printable.hpp"

namespace tidelock::launch {
namespace {

// Windows saves text as UTF-16, with a mark that gives the order of bytes.
std::string as_utf8(std::string_view text) {
  const bool is_little = text.starts_with("\xFF\xFE");
  if (!is_little && !text.starts_with("\xFE\xFF")) return std::string(text);
  std::u16string wide;
  for (; text.size() >= 2; text.remove_prefix(2)) {
    wide += static_cast<char16_t>(static_cast<unsigned char>(text[is_little ? 1 : 0]) << 8 |
                                  static_cast<unsigned char>(text[is_little ? 0 : 1]));
  }
  return boost::locale::conv::utf_to_utf<char>(wide);
}

// A comment begins with a '#' that stands alone.
std::string without_comment(const std::string& line) {
  std::string spaced = formatted(" {} ", line);
  std::ranges::replace(spaced, '\t', ' ');
  return line.substr(0, spaced.find(" # "));
}

// Null if it can name a folder beside the run's own files.
const char* flaw_in(const std::string& name) {
  if (name.find('/') != std::string::npos) return "has a '/'";
  if (name.starts_with('.')) return "starts with '.'";
  return name.size() > NAME_MAX ? "is too long for a folder" : nullptr;
}

}  // namespace

Strings parse_member_names(std::string_view text, std::string_view source) {
  std::string plain = as_utf8(text);
  if (plain.find('\0') != std::string::npos)
    throw UserError(formatted("{} is not plain text; save it as UTF-8", source));
  boost::erase_all(plain, "\xEF\xBB\xBF");  // joined files have several
  boost::replace_all(plain, "\r\n", "\n");
  Strings names;
  std::map<std::string, std::size_t> lines;
  std::size_t number = 0;
  for (const std::string& line : split_keeping_empty(plain, "\r\n")) {
    ++number;
    const std::string name = boost::trim_copy(without_comment(line));
    if (name.empty()) continue;
    const auto refusal = [&](std::string_view why) {
      return UserError(
          formatted("{}, line {}: the name '{}' {}", source, number, printable(name), why));
    };
    if (const char* flaw = flaw_in(name)) throw refusal(flaw);
    if (const auto [first, is_new] = lines.emplace(name, number); !is_new)
      throw refusal(formatted("repeats line {}", first->second));
    names.push_back(name);
  }
  if (names.empty()) throw UserError(formatted("{} names no member", source));
  if (names.size() > kMostMembers)
    throw UserError(formatted("{} names more than {} members", source, kMostMembers));
  return names;
}

}  // namespace tidelock::launch
