#include "launch/machine/rank_spec.hpp"

#include <algorithm>
#include <filesystem>

#include "base/format.hpp"
#include "launch/machine/task_proxy.hpp"
#include "launch/plan/slurm.hpp"
#include "launch/system/process.hpp"
#include "launch/system/text.hpp"
#include "mpi/port/srun_task.hpp"
#include "wire/arena.hpp"

namespace tidelock::launch {
namespace {

namespace fs = std::filesystem;

void assign(Variables& variables, const std::string& setting) {
  const auto equals = setting.find('=');
  if (equals != std::string::npos)
    variables[setting.substr(0, equals)] = setting.substr(equals + 1);
}

// These describe the host, or the session on it, so another host keeps its own.
bool belongs_to_host(const std::string& setting) {
  constexpr std::array kPrefixes{
      "HOSTNAME=",        "HOST=",        "SSH_",     "DBUS_",    "SLURMD_",
      "XDG_RUNTIME_DIR=", "XDG_SESSION_", "XDG_SEAT", "XDG_VTNR="};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* start) { return setting.starts_with(start); });
}

Variables variables_for(const Plan& plan, const Program& program, bool local) {
  Variables variables;
  for (const std::string& setting : own_environment()) assign(variables, setting);
  if (plan.remote.by_srun && !local) variables.erase("SLURM_NTASKS_PER_NODE");  // the agent's own
  for (const std::string& setting : plan.environment) {
    // srun has brought the rest, and Slurm has fitted it to this node.
    const bool missing =
        plan.remote.by_srun ? slurm::describes_tasks(setting) : !belongs_to_host(setting);
    if (!local && missing) assign(variables, setting);
  }
  if (plan.remote.by_srun && !local) variables.erase(slurm::kTerminalVariable);
  // mpiexec may itself be a task, and a program that a rank runs must not take itself for one.
  for (const char* name : {"PMI_FD", "PMI_SIZE"}) variables.erase(name);
  for (const std::string& setting : program.environment) assign(variables, setting);
  if (variables.contains("SLURM_JOB_ID")) {
    const auto step = variables.find("SLURM_STEP_ID");
    variables[mpi::port::kStepVariable] =
        variables["SLURM_JOB_ID"] + "." + (step != variables.end() ? step->second : "");
  } else {
    variables[mpi::port::kStepVariable] = "none";
  }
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
  if (exists) throw UserError(formatted("cannot run {}: it is not executable", name), 126);
  throw UserError(formatted("cannot run {}: no such program", name), 127);
}

Executable prepare(const Program& program, const Variables& variables) {
  std::error_code error;
  if (!fs::is_directory(program.directory, error)) {
    throw UserError(formatted("the working directory {} does not exist", program.directory), 1);
  }
  const auto path = variables.find("PATH");
  Executable executable{.path = find_program(program, path == variables.end() ? "" : path->second),
                        .arguments = program.command,
                        .variables = variables,
                        .directory = program.directory};
  for (const auto& [name, value] : variables) {
    if (name == "OMP_NUM_THREADS") executable.threads = std::strtoul(value.c_str(), nullptr, 10);
    executable.environment.push_back(formatted("{}={}", name, value));
  }
  return executable;
}

}  // namespace

std::shared_ptr<const Executable> find_executable(const Plan& plan, MachineId machine,
                                                  const Program& program, std::size_t number) {
  Variables variables = variables_for(plan, program, plan.inherits_surroundings(machine));
  variables[wire::kProgramVariable] = std::to_string(number);
  return std::make_shared<Executable>(prepare(program, variables));
}

RankSpec specify_rank(const Plan& plan, const Binding& binding, Rank rank, Place place,
                      std::shared_ptr<const Executable> executable) {
  RankSpec spec{.rank = rank, .executable = std::move(executable)};
  spec.processors = binding.processors_for(place.slot, spec.executable->threads);
  spec.pool = binding.pool_for(place.slot);
  if (plan.remote.by_srun && !plan.hosts[place.machine].local) {
    spec.settings = slurm::rank_settings(plan, spec.executable->variables, rank, place);
  }
  spec.settings.push_back(formatted("TIDELOCK_LOCAL_RANK={}", number_of(place.slot)));
  return spec;
}

std::vector<RankSpec> specify_first_ranks(const Plan& plan, const Binding& binding,
                                          MachineId machine) {
  if (!plan.srun_tasks.empty()) return specify_proxies(plan, machine);
  std::vector<std::shared_ptr<const Executable>> executables(plan.programs.size());
  std::vector<RankSpec> specs;
  for (const Rank rank : plan.ranks_on(machine)) {
    const std::size_t program = plan.program_of(rank);
    if (!executables[program]) {
      executables[program] = find_executable(plan, machine, plan.programs[program], program);
    }
    const Place place{machine, SlotId{static_cast<std::uint32_t>(specs.size())}};
    specs.push_back(specify_rank(plan, binding, rank, place, executables[program]));
  }
  return specs;
}

}  // namespace tidelock::launch
