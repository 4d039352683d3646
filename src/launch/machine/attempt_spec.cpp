#include "launch/machine/attempt_spec.hpp"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

constexpr Time kTimeToDie = 1s;

// The program is found from where the ensemble was started, and runs in the attempt's folder.
std::shared_ptr<Executable> find_for_attempt(const AttemptSpec& attempt, Strings command) {
  const Plan& plan = attempt.machine->plan;
  Program program = plan.programs[0];
  program.command = std::move(command);
  std::ranges::copy(attempt.setup.environment, std::back_inserter(program.environment));
  auto found = std::make_shared<Executable>(*find_executable(plan, attempt.self, program, 0));
  if (found->arguments[0].find('/') != std::string::npos) found->arguments[0] = found->path;
  found->directory = attempt.setup.folder;
  return found;
}

// Takes one word of a shell's off the front of `rest`, and returns it without its quotes.
std::string take_word(std::string_view& rest) {
  std::string word;
  for (char quote = 0; !rest.empty(); rest.remove_prefix(1)) {
    const char next = rest.front();
    if (quote == 0 && std::string_view(" \t\n;&|()<>").find(next) != std::string_view::npos) break;
    if (next == '\\' && quote != '\'' && rest.size() > 1) {
      rest.remove_prefix(1);
      word += rest.front();
    } else if (quote == 0 ? next == '\'' || next == '"' : next == quote) {
      quote = quote == 0 ? next : '\0';
    } else {
      word += next;
    }
  }
  return word;
}

bool precedes_command(const std::string& word) {
  const std::set<std::string> kWords{"!",     "{",     "if", "then", "elif", "else",
                                     "while", "until", "do", "exec", "time"};
  return kWords.contains(word) || word.find('=') < word.find('/');
}

}  // namespace

std::string anchor_commands(const std::string& text, const std::string& directory) {
  std::string anchored;
  bool is_command = true;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view from = rest;
    const std::string word = take_word(rest);
    if (rest.size() == from.size()) {
      const char separator = rest.front();
      rest.remove_prefix(1);
      if (separator != ' ' && separator != '\t')
        is_command = std::string_view("\n;&|(").find(separator) != std::string_view::npos;
    } else if (is_command && !precedes_command(word)) {
      is_command = false;
      const std::size_t slash = word.find('/');
      std::error_code error;
      if (slash != 0 && slash != std::string::npos &&
          fs::is_regular_file(fs::path(directory) / word, error))
        anchored += quote_for_shell(directory + "/");
    }
    anchored += from.substr(0, from.size() - rest.size());
  }
  return anchored;
}

RankSpec AttemptSpec::specify_rank(Rank rank, WorldRank in_world, SlotId slot) const {
  const Plan& plan = machine->plan;
  RankSpec spec = launch::specify_rank(plan, machine->binding, number_of(in_world), {self, slot},
                                       find_for_attempt(*this, plan.programs[0].command));
  spec.rank = rank;
  spec.settings.push_back("PWD=" + setup.folder);
  if (number_of(in_world) == 0 && !plan.ensemble.stdin_file.empty()) {
    const std::string path = fs::path(setup.folder) / plan.ensemble.stdin_file;
    const std::string what = "cannot read " + path;
    spec.input = Fd(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), what.c_str()));
  }
  spec.output = thread->open_pipe(STDOUT_FILENO, AttemptThread::Writer::kRank);
  spec.errors = thread->open_pipe(STDERR_FILENO, AttemptThread::Writer::kRank);
  return spec;
}

// All of its output goes to `stderr`, so that `stdout` is the program's alone.
RankSpec AttemptSpec::specify_command(const std::string& text, AttemptThread::Writer writer) const {
  const std::string& origin = machine->plan.programs[0].directory;
  const auto shell = find_for_attempt(*this, {"/bin/sh", "-c", anchor_commands(text, origin)});
  RankSpec spec{.executable = shell,
                .settings = {"PWD=" + setup.folder,
                             formatted("PATH={}:{}", shell->variables["PATH"], origin)},
                .output = thread->open_pipe(STDERR_FILENO, writer)};
  spec.errors = Fd(checked(fcntl(spec.output.get(), F_DUPFD_CLOEXEC, 0), "dup"));
  return spec;
}

std::vector<pid_t> AttemptSpec::leftovers(bool of_ranks_only) const {
  std::vector<pid_t> found = own_children();
  std::erase_if(found, [&](pid_t child) {
    const Strings settings = environment_of(child);
    const auto is_set = [&](const auto& setting) {
      return std::ranges::count(settings, setting) > 0;
    };
    const auto marks_rank = [](const auto& each) {
      return each.starts_with("TIDELOCK_LOCAL_RANK=");
    };
    return !std::ranges::all_of(setup.environment, is_set) ||
           (of_ranks_only && std::ranges::none_of(settings, marks_rank));
  });
  return found;
}

// Until one has been reaped, its children may not have been adopted.
std::optional<std::string> AttemptSpec::kill_leftovers(bool of_ranks_only) const {
  std::optional<std::string> name;
  std::set<pid_t> killed;
  const auto is_dying = [&](pid_t child) { return killed.contains(child); };
  for (const Time until = read_clock() + kTimeToDie;; std::this_thread::sleep_for(1ms)) {
    const bool any_dying = !killed.empty() && std::ranges::any_of(own_children(), is_dying);
    const std::vector<pid_t> found = leftovers(of_ranks_only);
    for (const pid_t child : found) {
      if (!name) name = program_name_of(child);
      kill(child, SIGKILL);
      killed.insert(child);
    }
    if ((found.empty() && !any_dying) || read_clock() > until) return name;
  }
}

}  // namespace tidelock::launch
