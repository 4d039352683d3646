#include "fortran/check/compiler.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>
#include <set>
#include <system_error>

namespace tidelock::fortran::check {
namespace {

bool is_among(Text word, std::initializer_list<Text> words) {
  return std::ranges::find(words, word) != words.end();
}

bool is_source(Text word) {
  std::string ending = std::filesystem::path(word).extension();
  for (char& letter : ending) letter = static_cast<char>(std::tolower(letter));
  std::error_code ignored;
  return !word.starts_with('-') &&
         is_among(ending, {".f", ".for", ".ftn", ".fpp", ".f77", ".f90", ".f95", ".f03", ".f08"}) &&
         std::filesystem::is_regular_file(word, ignored);
}

// The last of the marks such as [model.f90:34:65] in a line of the tree, without its column.
Text place_in(Text line) {
  Text place;
  while (take_until(line, "["), !line.empty()) {
    line.remove_prefix(1);
    const Text mark = line.substr(0, line.find_first_of("[]"));
    const std::size_t colon = mark.rfind(':');
    if (colon == Text::npos || !integer_in(mark.substr(colon + 1))) continue;
    if (contains(mark.substr(0, colon), ":")) place = mark.substr(0, colon);
  }
  return place;
}

// Follows the branches of the tree that are never taken, some of which the compiler has kept.
class DeadCode {
 public:
  bool has(Text line) {
    const std::size_t indent = line.find_first_not_of(' ');
    if (indent > dead_beyond_) return true;
    const bool follows_true = line.ends_with(" else") && always_taken_.contains(indent);
    dead_beyond_ = follows_true || line.ends_with(" if (0)") ? indent : Text::npos;
    always_taken_.erase(always_taken_.lower_bound(indent), always_taken_.end());
    if (line.ends_with(" if (1)")) always_taken_.insert(indent);
    return false;
  }

 private:
  std::size_t dead_beyond_ = Text::npos;
  std::set<std::size_t> always_taken_;
};

}  // namespace

Compiler::Compiler(std::span<char*> command) {
  bool only_preprocesses = false;
  for (std::size_t i = 0; i < command.size(); ++i) {
    const Text word = command[i];
    only_preprocesses |= is_among(word, {"-E", "-M", "-MM", "-###"});
    if (is_among(word, {"-o", "-MF", "-MT", "-MQ"})) {
      ++i;
    } else if (is_source(word)) {
      sources_.emplace_back(word);
    } else if (!word.starts_with("-M") && !word.starts_with("-o") && !word.starts_with("-fdump-") &&
               !word.starts_with("-save-temps") && !word.starts_with("-fcallgraph-info") &&
               !is_among(word, {"-", "--coverage", "-ftest-coverage", "-fstack-usage"})) {
      command_.emplace_back(word);
    }
  }
  if (only_preprocesses) sources_.clear();
}

bool Compiler::has_option(Text option) const { return std::ranges::count(command_, option) > 0; }

bool Compiler::widens_reals() const {
  return std::ranges::any_of(command_, [](Text word) {
    return word.starts_with("-fdefault-real-") || word.starts_with("-freal-");
  });
}

int Compiler::major_version() const {
  const std::string printed = output_with({"-dumpversion"}).value_or("");
  Text version = printed;
  return static_cast<int>(integer_in(take_until(version, ".\n")).value_or(0));
}

bool Compiler::accepts(const std::string& source) const {
  return output_with({"-fsyntax-only", "-w", source}).has_value();
}

std::optional<std::string> Compiler::dump(const std::string& source) const {
  std::vector<std::string> options{"-fsyntax-only", "-w", "-fdump-fortran-original", source};
  if (auto text = output_with(options); text || !has_option("-fopenacc")) return text;
  // gfortran cannot print some directives, such as `!$acc wait`. The macro keeps the same lines.
  options.insert(options.end(), {"-fno-openacc", "-D_OPENACC=201711"});
  return output_with(options);
}

// The tree has each procedure's calls in the same order, under a heading such as "void step ()".
std::string Compiler::place_of(const std::string& source, const Call& call) {
  const auto [tree, is_new] = trees_.try_emplace(source);
  if (is_new) {
    tree->second =
        output_with({"-fsyntax-only", "-w", "-O0", "-fdump-tree-original-lineno=stdout", source})
            .value_or("");
  }
  const Scope& procedure = call.scope->procedure();
  const std::string heading = fmt::format(" {} (", procedure.name);
  const std::string statement = fmt::format(" {} (", call.name);
  std::vector<Text> places;
  Text place;
  bool is_inside = false;
  DeadCode dead_code;
  for (Text rest = tree->second; !rest.empty();) {
    const Text line = take_line(rest);
    if (!line.empty() && std::isalpha(line[0]) != 0) is_inside = contains(line, heading);
    if (!is_inside || !line.starts_with(' ')) continue;
    if (dead_code.has(line)) continue;
    if (const Text here = place_in(line); !here.empty()) place = here;
    if (contains(line, statement) && !contains(line, "static ")) places.push_back(place);
  }
  const auto is_alike = [&](const Call& other) { return other.name == call.name; };
  if (std::ranges::count_if(procedure.calls, is_alike) != std::ssize(places)) {
    return fmt::format("{}: in {}", source, procedure.name);
  }
  return std::string(places[std::count_if(procedure.calls.data(), &call, is_alike)]);
}

std::optional<std::string> Compiler::output_with(const std::vector<std::string>& more) const {
  std::vector<char*> words;
  for (const auto* part : {&command_, &more}) {
    for (const std::string& word : *part) words.push_back(const_cast<char*>(word.c_str()));
  }
  words.push_back(nullptr);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category());
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  int status = posix_spawnp(&child, words[0], &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  std::string output;
  std::array<char, 1 << 16> piece{};
  for (ssize_t bytes = 0; (bytes = read(ends[0], piece.data(), piece.size())) > 0;) {
    output.append(piece.data(), bytes);
  }
  close(ends[0]);
  if (status == 0) waitpid(child, &status, 0);
  return status == 0 ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace tidelock::fortran::check
