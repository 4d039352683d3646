#include "launch/plan/slurm.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/format.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch::slurm {
namespace {

std::string variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

// A heterogeneous allocation has a set of variables for each component.
std::string name_in(int component, const std::string& name) {
  return component == SlurmShare::kWhole ? name : formatted("{}_HET_GROUP_{}", name, component);
}

// Slurm writes counts by node as "4(x2),3".
std::vector<Rank> expand_counts(std::string_view text) {
  std::vector<Rank> counts;
  for (const std::string& group : split(text, ",")) {
    const Strings parts = split(group, "(x)");
    const auto number = [&](std::size_t index) {
      return index < parts.size()
                 ? parse_integer(parts[index], "SLURM_TASKS_PER_NODE", 0, kMaxRanks)
                 : 1;
    };
    counts.insert(counts.end(), number(1), number(0));
  }
  return counts;
}

// The numbers in a value such as "2" or "a100:1,v100:1", added up.
std::size_t count_in(const std::string& value) {
  std::size_t count = 0;
  for (const std::string& kind : split(value, ",")) {
    count += std::strtoul(kind.c_str() + (kind.rfind(':') + 1), nullptr, 10);
  }
  return count;
}

// A site may hide its nodes or jobs. What is asked here is then not known.
Strings lines_from(const Strings& query) {
  try {
    return split(output_of(query), "\n");
  } catch (const UserError&) {
    return {};
  }
}

std::string expand_names(const std::string& nodes) {
  return output_of({"scontrol", "show", "hostnames", nodes});
}

// A node's name need not be a host name.
std::map<std::string, std::string> node_addresses(const std::string& nodes) {
  std::map<std::string, std::string> addresses;
  for (const std::string& line : lines_from({"sinfo", "-ahN", "-o", "%N %o", "-n", nodes})) {
    if (const Strings words = split(line, " "); words.size() == 2) addresses[words[0]] = words[1];
  }
  return addresses;
}

// From lines such as "Nodes=n[1-2] CPU_IDs=0-3 Mem=0 GRES=gpu:a100:2(IDX:0-1)".
std::map<std::string, std::size_t> node_gpus(const std::string& job) {
  std::map<std::size_t, Strings> by_count;
  for (const std::string& line : lines_from({"scontrol", "--details", "show", "job", job})) {
    const Strings words = split(line, " ");
    if (words.empty() || !words[0].starts_with("Nodes=")) continue;
    std::size_t count = 0;
    for (const std::string& piece : split(words.back(), "=(),")) {
      if (piece.starts_with("gpu:")) count += count_in(piece);
    }
    if (count > 0) by_count[count].push_back(split(words[0], "=").back());
  }
  std::map<std::string, std::size_t> gpus;
  for (const auto& [count, nodes] : by_count) {
    for (const std::string& name :
         split(expand_names(formatted("{}", fmt::join(nodes, ","))), "\n"))
      gpus[name] = count;
  }
  return gpus;
}

std::vector<HostEntry> hosts_of(int component) {
  const std::string nodes = variable(name_in(component, "SLURM_JOB_NODELIST"));
  std::vector<HostEntry> hosts = parse_hosts(expand_names(nodes), "Slurm's node list");
  const auto counts = expand_counts(variable(name_in(component, "SLURM_TASKS_PER_NODE")));
  auto addresses = node_addresses(nodes);
  auto gpus = node_gpus(variable(name_in(component, "SLURM_JOB_ID")));
  std::size_t fewest = SIZE_MAX;
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (i < counts.size()) hosts[i].slots = std::max<Rank>(counts[i], 1);
    hosts[i].address = addresses[hosts[i].name];
    hosts[i].slurm = {component, gpus[hosts[i].name]};
    fewest = std::min(fewest, hosts[i].slurm.gpus);
  }
  for (HostEntry& host : hosts) host.slurm.needs_own_step = host.slurm.gpus > fewest;
  return hosts;
}

// Whatever the site's defaults, neither a dead node nor a task that ends may end the other tasks.
Strings srun_command(const Plan& plan, const std::vector<MachineId>& machines,
                     const Strings& command) {
  Strings words{"env"};
  for (const std::string& setting : plan.environment) {
    if (describes_tasks(setting))
      words.push_back("--unset=" + setting.substr(0, setting.find('=')));
  }
  Strings names;
  for (const MachineId machine : machines) names.push_back(plan.hosts[machine].name);
  words.insert(
      words.end(),
      {"srun", "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none", "--overlap",
       "--whole", "--cpu-bind=none", "--input=all", "--export=ALL", "--ntasks-per-node=1",
       "--job-name=tidelock", formatted("--nodes={}", names.size()),
       formatted("--ntasks={}", names.size()), formatted("--nodelist={}", fmt::join(names, ","))});
  // Left to itself, the step would get only as many GPUs as one of the user's tasks.
  const auto [component, gpus, alone] = plan.hosts[machines[0]].slurm;
  if (gpus > 0) words.push_back(formatted("--gpus{}={}", alone ? "" : "-per-node", gpus));
  if (component != SlurmShare::kWhole) words.push_back(formatted("--het-group={}", component));
  words.insert(words.end(), command.begin(), command.end());
  return words;
}

}  // namespace

bool in_allocation() {
  return !variable("SLURM_JOB_NODELIST_HET_GROUP_0").empty() ||
         (!variable("SLURM_JOB_ID").empty() && !variable("SLURM_JOB_NODELIST").empty());
}

std::vector<HostEntry> allocated_hosts() {
  if (variable("SLURM_JOB_NODELIST_HET_GROUP_0").empty()) return hosts_of(SlurmShare::kWhole);
  std::vector<HostEntry> hosts;
  for (int component = 0; !variable(name_in(component, "SLURM_JOB_NODELIST")).empty();
       ++component) {
    for (const HostEntry& host : hosts_of(component)) {
      if (std::ranges::count(hosts, host.name, &HostEntry::name) > 0) {
        throw UserError(formatted(
            "{} is in two components of the allocation; ask for them with --exclusive", host.name));
      }
      hosts.push_back(host);
    }
  }
  return hosts;
}

void refuse_copies() {
  // Of the tasks of `srun --pty bash`, only the first has a terminal, and the rest end at once.
  const bool shell = !variable("SLURM_PTY_PORT").empty() && variable("SLURM_PROCID") == "0";
  if (shell || count_in(variable("SLURM_STEP_NUM_TASKS")) <= 1) return;
  throw UserError(
      "srun started several copies of mpiexec, and each would run the whole job; "
      "run mpiexec without srun, or give it --hostfile, --self and --key-file");
}

bool describes_tasks(const std::string& setting) {
  constexpr std::array kSigns{"SLURM_GPUS", "_GRES",  "_PER_TASK", "TASKS",  "NPROCS",  "_BIND",
                              "_DIST",      "_EXACT", "_HINT",     "_PLANE", "_LABELIO"};
  const std::string name = setting.substr(0, setting.find('='));
  if (name.ends_with("_ON_NODE")) return false;
  return (name.starts_with("SLURM_") || name.starts_with("SRUN_")) &&
         std::ranges::any_of(kSigns,
                             [&](const char* sign) { return name.find(sign) != name.npos; });
}

std::vector<Strings> srun_commands(const Plan& plan, const std::vector<MachineId>& machines,
                                   const Strings& command) {
  std::map<std::pair<SlurmShare, MachineId>, std::vector<MachineId>> steps;
  for (const MachineId id : machines) {
    const SlurmShare& share = plan.hosts[id].slurm;
    steps[{share, share.needs_own_step ? id : 0}].push_back(id);
  }
  std::vector<Strings> commands;
  commands.reserve(steps.size());
  for (const auto& [key, members] : steps) commands.push_back(srun_command(plan, members, command));
  return commands;
}

Strings rank_settings(const Plan& plan, const Variables& variables, Rank rank, std::size_t place) {
  Strings settings{formatted("SLURM_PROCID={}", rank), formatted("SLURM_LOCALID={}", place),
                   formatted("SLURM_NTASKS={}", plan.machine_of.size()),
                   formatted("SLURM_NPROCS={}", plan.machine_of.size())};
  const auto value = [&](const std::string& name) {
    const auto found = variables.find(name);
    return found != variables.end() ? found->second : "";
  };
  const int component = plan.hosts[plan.machine_of[rank]].slurm.component;
  const auto count = [&](const std::string& name) {
    return count_in(value(name_in(component, name)));
  };
  const std::size_t per_task = count("SLURM_GPUS_PER_TASK");
  const std::size_t per_gpu = count("SLURM_NTASKS_PER_GPU");
  if (per_task == 0 && per_gpu == 0) return settings;
  const std::size_t first = per_task > 0 ? place * per_task : place / per_gpu;
  for (const char* name : kGpuVariables) {
    const Strings devices = split(value(name), ",");
    if (devices.empty()) continue;
    Strings own;
    for (std::size_t i = 0; i < std::clamp<std::size_t>(per_task, 1, devices.size()); ++i) {
      own.push_back(devices[(first + i) % devices.size()]);
    }
    settings.push_back(formatted("{}={}", name, fmt::join(own, ",")));
  }
  return settings;
}

}  // namespace tidelock::launch::slurm
