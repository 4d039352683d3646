#include "launch/plan/command_line.hpp"

#include <deque>
#include <map>

#include "base/format.hpp"
#include "launch/plan/options.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

using Words = std::deque<std::string>;

std::string take(Words& words) {
  std::string word = std::move(words.front());
  words.pop_front();
  return word;
}

std::string_view without_dashes(std::string_view name) {
  return name.substr(name.starts_with("--") ? 2 : 1);
}

const Option& find_option(const std::string& typed, const std::vector<Option>& table,
                          std::string_view command) {
  for (const Option& option : table) {
    for (const std::string& name : split(option.names, " ")) {
      if (without_dashes(name) == without_dashes(typed)) return option;
    }
  }
  throw UserError(formatted("unknown option {}; {} --help lists them", typed, command));
}

// Moves what follows the first '=' in `word` back to the front of `words`.
bool detach_value(std::string& word, Words& words) {
  const auto equals = word.find('=');
  if (equals == std::string::npos) return false;
  words.push_front(word.substr(equals + 1));
  word.erase(equals);
  return true;
}

// Other launchers take some options for each program. Here one value would silently serve all.
class JobWideValues {
 public:
  void note(const Option& option, const GivenOption& use) {
    if (option.scope == Option::Scope::kProgram || use.values.empty()) return;
    const std::string subject = use.values.size() == 2 ? use.values[0] : "";
    const Given given{use.request.plan.programs.size(), use.values.back()};
    const auto [earlier, is_new] = given_.try_emplace({&option, subject}, given);
    if (is_new && given.program > 0 && option.scope == Option::Scope::kPlacement) {
      throw UserError(use.name + " is for the whole job; give it before the first program");
    }
    if (earlier->second.program != given.program && earlier->second.value != given.value) {
      throw UserError(formatted("{} is for the whole job, so it cannot be both '{}' and '{}'",
                                subject.empty() ? use.name : use.name + " " + subject,
                                earlier->second.value, given.value));
    }
    earlier->second.value = given.value;
  }

 private:
  struct Given {
    std::size_t program;
    std::string value;
  };

  std::map<std::pair<const Option*, std::string>, Given> given_;
};

void parse_option(Words& words, CommandLine& request, Program& program, JobWideValues& job_wide,
                  const std::vector<Option>& table, std::string_view command) {
  GivenOption use{request, program, take(words)};
  const bool attached = detach_value(use.name, words);
  const Option& option = find_option(use.name, table, command);
  const std::size_t wanted = split(option.values, " ").size();
  if (attached && wanted == 0) throw UserError(use.name + " takes no value");
  while (use.values.size() < wanted) {
    if (words.empty()) throw UserError(formatted("{} needs {}", use.name, option.values));
    use.values.push_back(take(words));
    // MPICH takes both "-genv NAME VALUE" and "-genv NAME=VALUE".
    if (wanted == 2 && use.values.size() == 1) detach_value(use.values[0], words);
  }
  option.apply(use);
  job_wide.note(option, use);
}

// Up to the program, or to an option such as --help.
void parse_options(Words& words, CommandLine& request, Program& program, JobWideValues& job_wide,
                   const std::vector<Option>& table, std::string_view command) {
  while (!words.empty() && words.front().starts_with('-') && words.front() != "--") {
    parse_option(words, request, program, job_wide, table, command);
    if (request.action != CommandLine::Action::kRun) return;
  }
  if (!words.empty() && words.front() == "--") words.pop_front();
}

}  // namespace

CommandLine parse_command_line(const Strings& arguments) {
  CommandLine request;
  Words words(arguments.begin(), arguments.end());
  JobWideValues job_wide;
  while (true) {
    Program program;
    parse_options(words, request, program, job_wide, options(), "mpiexec");
    if (request.action != CommandLine::Action::kRun) return request;
    while (!words.empty() && words.front() != ":") program.command.push_back(take(words));
    if (!request.join.empty()) return request;
    if (program.command.empty()) throw UserError("no program to run; see mpiexec --help");
    program.directory = request.directory;
    request.plan.programs.push_back(std::move(program));
    if (words.empty()) return request;
    words.pop_front();
  }
}

CommandLine parse_one_program(const Strings& arguments, const std::vector<Option>& table,
                              std::string_view command) {
  CommandLine request;
  Words words(arguments.begin(), arguments.end());
  JobWideValues job_wide;
  Program program;
  parse_options(words, request, program, job_wide, table, command);
  program.command.assign(words.begin(), words.end());
  request.plan.programs.push_back(std::move(program));
  return request;
}

std::string usage() {
  return "Usage: mpiexec [OPTIONS] PROGRAM [ARGUMENTS] [: [OPTIONS] PROGRAM [ARGUMENTS]]...\n"
         "Runs an MPI job. If its program sets an error handler, it goes on when ranks and "
         "machines\n"
         "die. mpirun is the same command.\n\n" +
         describe_options(options());
}

std::string describe_options(const std::vector<Option>& table) {
  std::string text = "Options may start with one dash or two.\n";
  for (const Option& option : table) {
    text += formatted("  {}{}{}\n      {}\n", fmt::join(split(option.names, " "), ", "),
                      option.values.empty() ? "" : " ", option.values, option.help);
  }
  return text;
}

}  // namespace tidelock::launch
