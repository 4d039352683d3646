#include "launch/machine/command_paths.hpp"

#include <fnmatch.h>
#include <unistd.h>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/replace.hpp>

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kShells = "sh bash dash ksh zsh csh tcsh . source";
constexpr std::string_view kInterpreters = "python python3 perl Rscript julia awk gawk";

std::size_t first_word_in(std::string_view text) {
  return std::min(text.find_first_not_of(" \t\n"), text.size());
}

// Without its quotes.
std::string take_word(std::string_view& text) {
  text.remove_prefix(first_word_in(text));
  std::string word;
  std::size_t at = 0;
  for (char quote = 0; at < text.size(); ++at) {
    const char each = text[at];
    if (quote == 0 && std::strchr(" \t\n;&|<>)", each) != nullptr) break;
    if (each == quote) {
      quote = 0;
    } else if (quote == 0 && (each == '\'' || each == '"')) {
      quote = each;
    } else {
      word += each == '\\' && quote != '\'' && at + 1 < text.size() ? text[++at] : each;
    }
  }
  text.remove_prefix(at);
  return word;
}

bool is_in_origin(const fs::path& path, const fs::path& origin) {
  std::error_code absent;
  return path.is_relative() && path.has_parent_path() && fs::is_regular_file(origin / path, absent);
}

bool runs_in_origin(const fs::path& path, const fs::path& origin) {
  return is_in_origin(path, origin) && access((origin / path).c_str(), X_OK) == 0;
}

bool is_anywhere_in(const fs::path& own, const fs::path& path) {
  std::error_code error;
  if (fs::exists(own / path, error)) return true;
  for (fs::recursive_directory_iterator each(own, error), end; each != end; each.increment(error)) {
    if (each->path().filename() == path.filename()) return true;
  }
  return false;
}

bool is_any_of(const fs::path& word, std::string_view names) {
  return std::ranges::count(split(names, " "), word.filename().string()) > 0;
}

Strings bare_words(std::string_view piece) { return split(piece, " \t'\")"); }

bool leaves_folder(std::string_view piece, const fs::path& origin, const fs::path& own) {
  const auto leads_out = [&](const std::string& word, const std::string& target) {
    std::error_code absent;
    return is_any_of(word, "cd pushd") &&
           (target.find_first_of("/$~") == 0 || fs::equivalent(own / target, origin, absent));
  };
  const Strings words = bare_words(piece);
  return std::ranges::adjacent_find(words, leads_out) != words.end();
}

bool is_setting(const std::string& word) { return word.find('=') < word.find('/'); }

// Such as each of `-s KILL $LIMIT`.
bool is_runners_own(const std::string& word) {
  if (word.starts_with('-') || is_setting(word)) return true;
  return !word.empty() && word.find('/') == std::string::npos && (word[0] < 'a' || word[0] > 'z');
}

// Takes the words of programs that only run another. Gives none if that is run in another folder.
std::string skip_runners(std::string word, std::string_view& rest) {
  constexpr std::string_view kRunners =
      "timeout time env nice ionice nohup setsid stdbuf taskset numactl chrt xargs command eval "
      "mpiexec mpirun srun";
  while (is_any_of(word, kRunners)) {
    for (word = take_word(rest); is_runners_own(word); word = take_word(rest)) {
      if (is_any_of(word, "-C -D -wdir --wdir") || word.starts_with("--chdir")) return "";
    }
  }
  return word;
}

// The file that one simple command runs, if `origin` has it. `word` is its first.
std::string program_in_origin(std::string word, std::string_view rest, const fs::path& origin) {
  word = skip_runners(word, rest);
  const bool is_shell = is_any_of(word, kShells);
  if (!is_shell && !is_any_of(word, kInterpreters)) return runs_in_origin(word, origin) ? word : "";
  bool is_text = false;
  for (word = take_word(rest); word.starts_with('-'); word = take_word(rest))
    is_text |= word.ends_with('c');
  if (is_text) word.erase(std::min(word.find(' '), word.size()));
  // A shell may find a bare name by PATH, which has `origin`.
  return is_in_origin(fs::path(is_shell ? "" : ".") / word, origin) ? word : "";
}

bool has(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// For where the text does not tell which of an interpreter's or a wrapper's words is its script.
std::string script_said_missing(std::string word, std::string_view rest, const fs::path& origin,
                                const std::string& output) {
  word = skip_runners(word, rest);
  const bool interprets = is_any_of(word, kShells) || is_any_of(word, kInterpreters);
  const bool is_users = has(word, "/");  // and so no `ls` or `rm`
  const Strings lines = split(output, "\n");
  while (!(word = take_word(rest)).empty()) {
    const auto misses_it = [&](const std::string& line) {
      return line.ends_with(word + ": not found") ||
             ((interprets || is_users) && has(line, word) && has(line, "No such file"));
    };
    if ((interprets ? is_in_origin(fs::path(".") / word, origin) : runs_in_origin(word, origin)) &&
        std::ranges::any_of(lines, misses_it))
      break;
  }
  return word;
}

bool awaits_shell_text(std::string_view piece) {
  const Strings words = bare_words(piece);
  return words.size() > 1 && is_any_of(words.end()[-2], kShells) && words.back().ends_with('c');
}

// Up to the first here-document, and without comments.
Strings simple_commands(std::string_view text) {
  Strings pieces(1);
  char quote = 0;
  bool is_run = true;  // and no mere text
  for (; !text.empty() && !(is_run && text.starts_with("<<")); text.remove_prefix(1)) {
    std::string& piece = pieces.back();
    if (quote == 0 && text[0] == '#' && (piece.empty() || std::isblank(piece.back()) != 0)) {
      text.remove_prefix(std::min(text.find('\n'), text.size()) - 1);
    } else if (text[0] == '\\' && quote != '\'' && text.size() > 1) {
      if (text[1] != '\n') piece += text.substr(0, 2);
      text.remove_prefix(1);
    } else if (quote == 0 ? text[0] == '\'' || text[0] == '"' : text[0] == quote) {
      quote = quote == 0 ? text[0] : '\0';
      is_run = quote == 0 || awaits_shell_text(piece);
      piece += text[0];
    } else {
      is_run |= quote == '"' && (text.starts_with("$(") || text[0] == '`');
      if (is_run && std::strchr("\n;&|(`", text[0]) != nullptr) {
        pieces.emplace_back();
      } else {
        piece += text[0];
      }
    }
  }
  return pieces;
}

bool removes(std::string_view piece, const fs::path& program) {
  bool is_removal = false;
  for (const fs::path word : bare_words(piece)) {
    const fs::path pattern = (word / "").lexically_normal().parent_path();
    if (is_removal &&
        fnmatch(pattern.c_str(), program.lexically_normal().c_str(), FNM_LEADING_DIR) == 0)
      return true;
    is_removal |= is_any_of(word, "rm mv");
  }
  return false;
}

}  // namespace

std::string with_first_word_found(const std::string& text, const Strings& settings,
                                  const fs::path& origin, const fs::path& own) {
  std::string_view rest = text;
  std::string path = take_word(rest);
  for (const std::string& setting : settings) {
    const std::string name = setting.substr(0, setting.find('='));
    for (const std::string& use : {"$" + name, "${" + name + "}"})
      boost::replace_all(path, use, setting.substr(name.size() + 1));
  }
  std::error_code absent;
  if (!is_in_origin(path, origin) || fs::exists(own / path, absent)) return text;
  return quote_for_shell(origin / "") + text.substr(first_word_in(text));
}

std::optional<std::string> missed_program(const std::string& text, const std::string& output,
                                          const fs::path& origin, const fs::path& own) {
  const std::set<std::string> kPrefixes{"!",     "{",     "if", "then", "elif", "else",
                                        "while", "until", "do", "exec", "time"};
  std::set<fs::path> brought;  // the command may have removed these again
  bool is_first = text.find_first_of("(`#") != first_word_in(text);
  const bool may_hide_errors = output.size() >= kMostCommandOutput || has(text, "2>") ||
                               has(text, "&>") || has(text, "|&") ||
                               has(boost::erase_all_copy(text, ">&2"), ">&");
  const Strings pieces = simple_commands(text);
  for (auto piece = pieces.begin(); piece != pieces.end(); ++piece) {
    std::string_view rest = *piece;
    std::string word = take_word(rest);
    if (word.empty()) continue;
    for (; kPrefixes.contains(word) || is_setting(word); is_first = false) word = take_word(rest);
    if (leaves_folder(*piece, origin, own)) break;
    std::string program = program_in_origin(word, rest, origin);
    if (program.empty()) program = script_said_missing(word, rest, origin, output);
    const bool was_found = std::exchange(is_first, false) && program == word;
    if (!program.empty() && !was_found &&
        (may_hide_errors || has(output, fs::path(program).filename().string())) &&
        !is_anywhere_in(own, program) && !brought.contains(fs::path(program).filename()) &&
        std::none_of(piece + 1, pieces.end(), [&](auto& later) { return removes(later, program); }))
      return program;
    if (word != "cp" && word != "ln") continue;
    for (const fs::path source : bare_words(rest)) {
      if (source.is_absolute()) brought.insert(source.filename());
    }
  }
  return std::nullopt;
}

}  // namespace tidelock::launch
