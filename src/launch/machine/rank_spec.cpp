#include "launch/machine/rank_spec.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <map>

#include "launch/machine/binding.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/system/text.hpp"
#include "wire/arena.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;
using Variables = std::map<std::string, std::string>;

void assign(Variables& variables, const std::string& setting) {
  const auto equals = setting.find('=');
  if (equals != std::string::npos)
    variables[setting.substr(0, equals)] = setting.substr(equals + 1);
}

// These describe the host, or the session on it, so another host keeps its own.
bool belongs_to_host(const std::string& setting) {
  constexpr std::array kPrefixes{"HOSTNAME=", "HOST=", "SSH_", "XDG_", "DBUS_", "SLURMD_"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* start) { return setting.starts_with(start); });
}

Variables variables_for(const Plan& plan, const Program& program, bool local) {
  Variables variables;
  for (const std::string& setting : own_environment()) assign(variables, setting);
  for (const std::string& setting : plan.environment) {
    const bool set_by_srun = plan.remote.by_srun && setting.starts_with("SLURM_");
    if (!local && !belongs_to_host(setting) && !set_by_srun) assign(variables, setting);
  }
  for (const std::string& setting : program.environment) assign(variables, setting);
  variables[wire::kProgramVariable] = std::to_string(&program - plan.programs.data());
  std::error_code error;
  if (!fs::equivalent(variables["PWD"], program.directory, error)) {
    variables["PWD"] = program.directory;
  }
  return variables;
}

// Like other launchers, and unlike a shell, this also looks in the working directory.
std::string find_program(const Program& program, const std::string& search_path) {
  const std::string& name = program.command[0];
  Strings folders = name.find('/') == std::string::npos ? split(search_path, ":") : Strings{};
  folders.emplace_back();
  bool exists = false;
  for (const std::string& folder : folders) {
    const fs::path candidate = fs::path(program.directory) / folder / name;
    std::error_code error;
    if (fs::is_regular_file(candidate, error) && access(candidate.c_str(), X_OK) == 0) {
      return candidate;
    }
    exists = exists || fs::exists(candidate, error);
  }
  if (exists) throw UserError(fmt::format("cannot run {}: it is not executable", name), 126);
  throw UserError(fmt::format("cannot run {}: no such program", name), 127);
}

Executable prepare(const Plan& plan, const Program& program, bool local) {
  std::error_code error;
  if (!fs::is_directory(program.directory, error)) {
    throw UserError(fmt::format("the working directory {} does not exist", program.directory), 1);
  }
  const Variables variables = variables_for(plan, program, local);
  const auto path = variables.find("PATH");
  Executable executable{.path = find_program(program, path == variables.end() ? "" : path->second),
                        .arguments = program.command,
                        .directory = program.directory};
  for (const auto& [name, value] : variables) {
    executable.environment.push_back(fmt::format("{}={}", name, value));
  }
  return executable;
}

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

std::vector<RankSpec> specify_ranks(const Plan& plan, MachineId machine) {
  const bool automatic = plan.bind_to == "auto";
  const std::vector<cpu_set_t> groups = processor_groups(automatic ? "hwthread" : plan.bind_to);
  const std::size_t on_host =
      plan.stand_ins ? plan.machine_of.size() : plan.ranks_on(machine).size();
  std::vector<std::shared_ptr<const Executable>> executables(plan.programs.size());
  std::vector<RankSpec> specs;
  for (const Rank rank : plan.ranks_on(machine)) {
    const std::size_t program = plan.program_of(rank);
    if (!executables[program]) {
      executables[program] = std::make_shared<Executable>(
          prepare(plan, plan.programs[program], plan.hosts[machine].local));
    }
    RankSpec spec{.rank = rank, .executable = executables[program]};
    const std::size_t place_on_host = plan.stand_ins ? rank : specs.size();
    if (automatic) {
      // The kernel cannot tell a rank that polls from one that computes, and stacks them badly.
      if (on_host >= groups.size()) {
        spec.processors = groups[place_on_host * groups.size() / on_host];
      }
    } else if (!groups.empty()) {
      spec.processors = groups[place_on_host % groups.size()];
    }
    specs.push_back(std::move(spec));
  }
  return specs;
}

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
