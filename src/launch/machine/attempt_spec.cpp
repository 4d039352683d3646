#include "launch/machine/attempt_spec.hpp"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

// The program is found from where the ensemble was started, and runs in the attempt's folder.
std::shared_ptr<Executable> find_for_attempt(const AttemptSpec& attempt, Strings command) {
  const Plan& plan = attempt.machine->plan;
  Program program = plan.programs[0];
  program.command = std::move(command);
  std::ranges::copy(attempt.folder->environment(), std::back_inserter(program.environment));
  auto found = std::make_shared<Executable>(*find_executable(plan, attempt.self, program, 0));
  if (found->arguments[0].find('/') != std::string::npos) found->arguments[0] = found->path;
  found->directory = attempt.folder->own_path();
  return found;
}

// Like the model, a command may begin with a path from where the ensemble was started. A file of
// the attempt's own comes first.
bool begins_in_origin(const std::string& text, const fs::path& origin, const fs::path& own) {
  const bool is_quoted = text.starts_with('\'') || text.starts_with('"');
  const std::string path = is_quoted ? text.substr(1, text.find(text[0], 1) - 1)
                                     : text.substr(0, text.find_first_of(" \t\n;&|<>"));
  std::error_code absent;
  return fs::path(path).is_relative() && fs::path(path).has_parent_path() &&
         !fs::exists(own / path, absent) && fs::is_regular_file(origin / path, absent);
}

}  // namespace

RankSpec AttemptSpec::specify_rank(Rank rank, WorldRank in_world, SlotId slot) const {
  const Plan& plan = machine->plan;
  RankSpec spec = launch::specify_rank(plan, machine->binding, number_of(in_world), {self, slot},
                                       find_for_attempt(*this, plan.programs[0].command));
  spec.rank = rank;
  spec.mark = rank_marks.at(rank);
  spec.settings.push_back("PWD=" + folder->setup().folder);
  if (number_of(in_world) == 0 && !plan.ensemble.stdin_file.empty()) {
    const std::string path = fs::path(folder->own_path()) / plan.ensemble.stdin_file;
    const std::string what =
        "cannot read " + (fs::path(folder->setup().folder) / plan.ensemble.stdin_file).string();
    spec.input = Fd(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), what.c_str()));
  }
  spec.output = thread->open_pipe(STDOUT_FILENO, AttemptThread::Writer::kRank);
  spec.errors = thread->open_pipe(STDERR_FILENO, AttemptThread::Writer::kRank);
  return spec;
}

// All of its output goes to `stderr`, so that `stdout` is the program's alone.
RankSpec AttemptSpec::specify_command(const std::string& text, AttemptThread::Writer writer) const {
  const std::string& origin = machine->plan.programs[0].directory;
  const std::string start =
      begins_in_origin(text, origin, folder->own_path()) ? quote_for_shell(origin + "/") : "";
  const auto shell = find_for_attempt(*this, {"/bin/sh", "-c", start + text});
  RankSpec spec{.executable = shell,
                .settings = {"PWD=" + folder->setup().folder,
                             formatted("PATH={}:{}", shell->variables["PATH"], origin)},
                .output = thread->open_pipe(STDERR_FILENO, writer),
                .mark = command_mark};
  spec.errors = Fd(checked(fcntl(spec.output.get(), F_DUPFD_CLOEXEC, 0), "dup"));
  return spec;
}

ProcessMarks AttemptSpec::marks(bool of_ranks_only) const {
  ProcessMarks all;
  for (const auto& [rank, mark] : rank_marks) all.insert(mark);
  if (!of_ranks_only) all.insert(command_mark);
  return all;
}

}  // namespace tidelock::launch
