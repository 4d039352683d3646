#include "launch/machine/command_paths.hpp"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <utility>

#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

std::size_t first_word_in(std::string_view text) {
  return std::min(text.find_first_not_of(" \t\n"), text.size());
}

// Without its quotes.
std::string take_word(std::string_view& text) {
  text.remove_prefix(first_word_in(text));
  const bool is_quoted = text.starts_with('\'') || text.starts_with('"');
  const std::size_t end =
      std::min(is_quoted ? text.find(text[0], 1) : text.find_first_of(" \t\n;&|<>)"), text.size());
  std::string word(text.substr(0, end).substr(is_quoted ? 1 : 0));
  text.remove_prefix(end);
  return word;
}

bool is_in_origin(const fs::path& path, const fs::path& origin) {
  std::error_code absent;
  return path.is_relative() && path.has_parent_path() && fs::is_regular_file(origin / path, absent);
}

bool is_anywhere_in(const fs::path& own, const fs::path& path) {
  std::error_code error;
  if (fs::exists(own / path, error)) return true;
  for (fs::recursive_directory_iterator each(own, error), end; each != end; each.increment(error)) {
    if (each->path().filename() == path.filename()) return true;
  }
  return false;
}

bool leaves_folder(const std::string& target, const fs::path& origin, const fs::path& own) {
  std::error_code absent;
  return target.find_first_of("/$~") == 0 || fs::equivalent(own / target, origin, absent);
}

}  // namespace

std::string with_first_word_found(const std::string& text, const fs::path& origin,
                                  const fs::path& own) {
  std::string_view rest = text;
  const fs::path path = take_word(rest);
  std::error_code absent;
  if (!is_in_origin(path, origin) || fs::exists(own / path, absent)) return text;
  return quote_for_shell(origin / "") + text.substr(first_word_in(text));
}

std::optional<std::string> missed_program(const std::string& text, const fs::path& origin,
                                          const fs::path& own) {
  const std::set<std::string> kPrefixes{"!",     "{",     "if", "then", "elif", "else",
                                        "while", "until", "do", "exec", "time"};
  std::set<fs::path> brought;  // the command may have removed these again
  bool is_first = text.find_first_of("(`") != first_word_in(text);
  for (const std::string& piece : split(text.substr(0, text.find("<<")), "\n;&|(`")) {
    std::string_view rest = piece;
    std::string word = take_word(rest);
    if (word.empty()) continue;
    for (; kPrefixes.contains(word) || word.find('=') < word.find('/'); is_first = false)
      word = take_word(rest);
    if (word == "cd" && leaves_folder(take_word(rest), origin, own)) break;
    if (!std::exchange(is_first, false) && is_in_origin(word, origin) &&
        access((origin / word).c_str(), X_OK) == 0 && !is_anywhere_in(own, word) &&
        !brought.contains(fs::path(word).filename()))
      return word;
    if (word != "cp" && word != "ln") continue;
    for (const fs::path source : split(std::string(rest), " \t'\"")) {
      if (source.is_absolute()) brought.insert(source.filename());
    }
  }
  return std::nullopt;
}

}  // namespace tidelock::launch
