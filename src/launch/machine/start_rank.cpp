#include "launch/machine/start_rank.hpp"

#include <fcntl.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "launch/system/files.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {
namespace {

// The engine's settings replace any that came from an enclosing job.
std::vector<char*> merged_environment(const Strings& base, const Strings& settings) {
  std::vector<char*> merged = c_strings(settings);
  merged.pop_back();
  for (char* entry : c_strings(base)) {
    const auto replaces = [&](const std::string& setting) {
      return std::string_view(entry).starts_with(
          std::string_view(setting).substr(0, setting.find('=') + 1));
    };
    if (entry == nullptr || std::ranges::none_of(settings, replaces)) merged.push_back(entry);
  }
  return merged;
}

void set_up_child(const RankSpec& spec, const std::vector<int>& inherited) {
  if (spec.input) dup2(spec.input.get(), STDIN_FILENO);
  dup2(spec.output.get(), STDOUT_FILENO);
  dup2(spec.errors.get(), STDERR_FILENO);
  for (const int fd : inherited) fcntl(fd, F_SETFD, 0);
  if (spec.processors) sched_setaffinity(0, sizeof(cpu_set_t), &*spec.processors);
  restore_descriptor_limit();
  std::signal(SIGPIPE, SIG_DFL);
  unblock_all_signals();
}

}  // namespace

// Not posix_spawn, which would hold up the engine until a slow file system had found the program.
pid_t start_rank(const RankSpec& spec, const Strings& settings, const std::vector<int>& inherited,
                 int failures) {
  const Executable& executable = *spec.executable;
  const std::vector<char*> arguments = c_strings(executable.arguments);
  const std::vector<char*> environment = merged_environment(executable.environment, settings);
  const pid_t parent = getpid();
  const pid_t child = checked(fork(), "fork");
  if (child != 0) return child;

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  set_up_child(spec, inherited);
  if (chdir(executable.directory.c_str()) == 0) {
    execvpe(executable.path.c_str(), arguments.data(), environment.data());
  }
  const StartFailure failure{spec.rank, errno};
  write_all(failures, {reinterpret_cast<const char*>(&failure), sizeof failure});
  _exit(126);
}

}  // namespace tidelock::launch
