#include "launch/machine/attempt_spec.hpp"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "base/format.hpp"
#include "base/local_socket.hpp"
#include "launch/machine/command_paths.hpp"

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

}  // namespace

RankSpec AttemptSpec::specify_rank(Rank rank, WorldRank in_world, SlotId slot) const {
  const Plan& plan = machine->plan;
  RankSpec spec = launch::specify_rank(plan, machine->binding, number_of(in_world), {self, slot},
                                       find_for_attempt(*this, plan.programs[0].command));
  spec.rank = rank;
  spec.mark = rank_marks.at(rank);
  spec.lifelines = {thread->open_lifeline(), thread->open_lifeline()};
  spec.settings.push_back(formatted("{}={}", kLateProgramsVariable, local_name_of(late_programs)));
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
  const std::string line =
      with_first_word_found(text, folder->environment(), origin, folder->own_path());
  const auto shell = find_for_attempt(*this, {"/bin/sh", "-c", line});
  const std::string& own = folder->setup().folder;
  const bool fits_path = own.find(':') == std::string::npos;
  RankSpec spec{.executable = shell,
                .settings = {"PWD=" + own, formatted("PATH={}:{}:{}", shell->variables["PATH"],
                                                     fits_path ? own : "/proc/self/cwd", origin)},
                .output = thread->open_pipe(STDERR_FILENO, writer),
                .mark = command_mark,
                .lifelines = {thread->open_lifeline(), thread->open_lifeline()}};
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
