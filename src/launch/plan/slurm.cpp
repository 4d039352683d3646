#include "launch/plan/slurm.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <cstdlib>
#include <set>

#include "base/format.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/system/reachability.hpp"
#include "launch/watch/words.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::launch::slurm {
namespace {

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

// Of a heterogeneous allocation, or 0. A job inherits the variables of the one that submitted it,
// so they count only if they include this job.
int count_components() {
  const auto count = static_cast<int>(count_in(variable("SLURM_HET_SIZE")));
  const std::string own = variable("SLURM_JOB_ID");
  for (int component = 0; component < count; ++component) {
    if (own.empty() || own == variable(name_in(component, "SLURM_JOB_ID"))) return count;
  }
  return 0;
}

bool describes_components(const std::string& setting) {
  const std::string name = setting.substr(0, setting.find('='));
  return name.starts_with("SLURM_") &&
         (name.find("_HET_") != name.npos || name.find("_PACK_") != name.npos);
}

// A site may hide its nodes or jobs. What is asked here is then not known.
Strings lines_from(const Strings& query) {
  try {
    return split(output_of(query), "\n");
  } catch (const UserError&) {
    return {};
  }
}

Strings expand_names(const Strings& ranges) {
  if (ranges.empty()) return {};
  const std::string list = formatted("{}", fmt::join(ranges, ","));
  return split(output_of({"scontrol", "show", "hostnames", list}), "\n");
}

// A node's name need not be a host name. Gives each node's address, and then its host name.
std::map<std::string, Strings> node_addresses(const std::string& nodes) {
  std::map<std::string, Strings> addresses;
  for (const std::string& line : lines_from({"sinfo", "-ahN", "-o", "%N %o %n", "-n", nodes})) {
    if (const Strings words = split(line, " "); words.size() > 1) {
      addresses[words[0]].assign(words.begin() + 1, words.end());
    }
  }
  return addresses;
}

// One id can bring the records of a whole array, or of all of an allocation's components.
Strings record_of_job(const std::string& id) {
  Strings record;
  bool is_own = false;
  for (const std::string& line : lines_from({"scontrol", "--details", "show", "job", id})) {
    if (line.starts_with("JobId=")) is_own = line.starts_with("JobId=" + id + " ");
    if (is_own) record.push_back(line);
  }
  return record;
}

bool has_ended(const Strings& job_record) {
  const Strings ends = split(
      "BOOT_FAIL CANCELLED COMPLETED COMPLETING DEADLINE FAILED NODE_FAIL OUT_OF_MEMORY PREEMPTED "
      "TIMEOUT",
      " ");
  return std::ranges::any_of(job_record, [&](const std::string& line) {
    const Strings words = split(line, " =");
    return words.size() > 1 && words[0] == "JobState" && std::ranges::count(ends, words[1]) > 0;
  });
}

// From lines such as "Nodes=n[1-2] CPU_IDs=0-3 Mem=0 GRES=gpu:a100:2(IDX:0-1)".
std::map<std::string, std::size_t> node_gpus(const Strings& job_record) {
  std::map<std::size_t, Strings> by_count;
  for (const std::string& line : job_record) {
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
    for (const std::string& name : expand_names(nodes)) gpus[name] = count;
  }
  return gpus;
}

// The variables tell how the allocation began. A node that has failed since is gone from the
// record.
std::set<std::string> present_nodes(const Strings& job_record) {
  Strings ranges;
  for (const std::string& line : job_record) {
    const Strings words = split(line, " =");
    if (words.size() > 1 && words[0] == "NodeList") ranges.push_back(words[1]);
  }
  const Strings names = expand_names(ranges);
  return {names.begin(), names.end()};
}

// Each node's leaf switch or block, from lines such as "SwitchName=s1 Level=0 Nodes=n[1-4]".
std::map<std::string, std::string> node_domains() {
  const std::string end_mark = "end.of.domain";  // so that one command expands all the lists
  Strings domains;
  Strings ranges;
  for (const std::string& line : lines_from({"scontrol", "show", "topology"})) {
    std::map<std::string, std::string> fields;
    for (const std::string& word : split(line, " ")) {
      if (const Strings parts = split(word, "="); parts.size() == 2) fields[parts[0]] = parts[1];
    }
    const std::string& name = fields[fields["Level"] == "0" ? "SwitchName" : "BlockName"];
    if (name.empty() || fields["Nodes"].empty()) continue;
    domains.push_back(name);
    ranges.insert(ranges.end(), {fields["Nodes"], end_mark});
  }
  std::map<std::string, std::string> by_node;
  auto domain = domains.begin();
  for (const std::string& node : expand_names(ranges)) {
    if (node == end_mark) {
      ++domain;
    } else if (domain != domains.end()) {
      by_node.emplace(node, *domain);
    }
  }
  return by_node;
}

std::vector<HostEntry> hosts_of(int component) {
  const std::string nodes = variable(name_in(component, "SLURM_JOB_NODELIST"));
  const Strings names = expand_names({nodes});
  const auto counts = expand_counts(variable(name_in(component, "SLURM_TASKS_PER_NODE")));
  const Strings job_record = record_of_job(variable(name_in(component, "SLURM_JOB_ID")));
  const bool is_over = has_ended(job_record);
  const std::set<std::string> present = present_nodes(job_record);
  auto addresses = node_addresses(nodes);
  auto gpus = node_gpus(job_record);
  std::map<std::string, std::string> domains;
  if (!job_record.empty()) domains = node_domains();  // an absent controller is not awaited again
  std::vector<HostEntry> hosts;
  Strings lost;
  for (std::size_t i = 0; i < names.size(); ++i) {
    const std::string& name = names[i];
    if (is_over || (!present.empty() && !present.contains(name))) {
      lost.push_back(name);
      continue;
    }
    const Strings& others = addresses[name];
    hosts.push_back({.name = name,
                     .other_names = others,
                     .slots = i < counts.size() ? std::max<Rank>(counts[i], 1) : 1,
                     .address = others.empty() ? "" : others[0],
                     .slurm = {name, component, gpus[name]},
                     .failure_domain = boost::to_lower_copy(domains[name])});
  }
  // Slurm starts no step without the first component.
  if (hosts.empty() && (component == SlurmShare::kWhole || component == 0))
    throw UserError(formatted("the allocation no longer has {}", nodes), 1);
  if (!lost.empty()) {
    write_all(STDERR_FILENO,
              formatted("tidelock: the allocation no longer has {}\n", fmt::join(lost, ", ")));
  }
  return hosts;
}

Ip ip_of(const HostEntry& node) { return resolve(node.address.empty() ? node.name : node.address); }

// Those of the nodes in `ports` that do not answer there.
Strings silent_at(const std::map<std::string, std::uint16_t>& ports,
                  const std::vector<HostEntry>& nodes, Time patience) {
  Strings called;
  std::vector<Address> addresses;
  for (const HostEntry& node : nodes) {
    if (!ports.contains(node.name)) continue;
    try {
      addresses.push_back({ip_of(node), ports.at(node.name)});
      called.push_back(node.name);
    } catch (const UserError&) {
      continue;  // that is told if the job needs the node
    }
  }
  Strings silent;
  for (const std::size_t i : find_silent(addresses, patience)) silent.push_back(called[i]);
  return silent;
}

}  // namespace

bool in_allocation() {
  return count_components() > 0 ||
         (!variable("SLURM_JOB_ID").empty() && !variable("SLURM_JOB_NODELIST").empty());
}

std::vector<HostEntry> allocated_hosts() {
  const int components = count_components();
  if (components == 0) return hosts_of(SlurmShare::kWhole);
  std::vector<HostEntry> hosts;
  for (int component = 0; component < components; ++component) {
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

const HostEntry* NodeFinder::find(const HostEntry& entry) {
  if (nodes_.empty()) return nullptr;
  auto node = std::ranges::find(nodes_, entry.name, &HostEntry::name);
  if (node != nodes_.end()) return &*node;
  node = std::ranges::find_if(nodes_, [&](const HostEntry& one) {
    return one.is_called(entry.name) || entry.is_called(one.name);
  });
  if (node != nodes_.end()) return &*node;
  const Ip address = resolve(entry.name);
  while (addresses_.size() < nodes_.size()) {
    addresses_.push_back(ip_of(nodes_[addresses_.size()]));
  }
  const auto same = std::ranges::find(addresses_, address);
  return same != addresses_.end() ? &nodes_[same - addresses_.begin()] : nullptr;
}

std::string NodeFinder::names() const {
  Strings names;
  for (const HostEntry& node : nodes_) names.push_back(node.name);
  return list_names(names);
}

// A node that is halfway through a reboot answers at other ports before it has its slurmd.
void drop_silent(std::vector<HostEntry>& nodes) {
  if (nodes.size() == 1) return;
  std::map<std::string, std::uint16_t> ports;
  Strings names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &HostEntry::name);
  const std::string list = formatted("{}", fmt::join(names, ","));
  for (const std::string& line :
       lines_from({"sinfo", "-ahN", "-O", "NodeList:256,Port", "-n", list})) {
    if (const Strings words = split(line, " "); words.size() == 2)
      ports[words[0]] = count_in(words[1]);
  }
  const Strings silent = silent_at(ports, nodes, 8s);
  if (silent.empty() || silent.size() == nodes.size()) return;
  std::erase_if(nodes,
                [&](const HostEntry& node) { return std::ranges::count(silent, node.name) > 0; });
  write_all(STDERR_FILENO, formatted("tidelock: no answer from {}; the job gets the other nodes\n",
                                     list_names(silent)));
}

bool tracks_process_groups() {
  return std::ranges::any_of(lines_from({"scontrol", "show", "config"}), [](const auto& line) {
    return split(line, " =") == Strings{"ProctrackType", "proctrack/pgid"};
  });
}

bool is_among_ranks() {
  return !variable(kJobVariable).empty() && !mpi::port::was_submitted_by_rank() &&
         count_in(variable("SLURM_NTASKS")) > 1;
}

void refuse_copies() {
  // Of the tasks of `srun --pty bash`, only the first has a terminal, and the rest end at once.
  // A batch script counts as a first task too, and has the step's size from a task that submitted
  // it.
  const bool is_alone = variable("SLURM_PROCID") == "0" && (!variable(kTerminalVariable).empty() ||
                                                            mpi::port::was_submitted_by_rank());
  if (is_alone || count_in(variable("SLURM_STEP_NUM_TASKS")) <= 1) return;
  throw UserError(
      "srun started several copies of mpiexec, and each would run the whole job; "
      "run mpiexec without srun, or give it --hostfile, --self and --key-file");
}

bool describes_tasks(const std::string& setting) {
  constexpr std::array kSigns{"SLURM_GPUS", "_GRES",        "_PER_TASK", "TASKS", "NPROCS",
                              "_BIND",      "_DIST",        "_EXACT",    "_HINT", "_PLANE",
                              "_LABELIO",   "CPUS_PER_GPU", "_EXCLUSIVE"};
  const std::string name = setting.substr(0, setting.find('='));
  if (name.ends_with("_ON_NODE")) return false;
  return (name.starts_with("SLURM_") || name.starts_with("SRUN_")) &&
         std::ranges::any_of(kSigns,
                             [&](const char* sign) { return name.find(sign) != name.npos; });
}

// srun kills a whole step when one of its nodes has rebooted, even under --no-kill, so no two
// machines share a step. Whatever the site's defaults, a rank that ends must not end the step.
Strings srun_command(const Plan& plan, MachineId machine, const Strings& command) {
  Strings words{"env"};
  const auto& [node, component, gpus] = plan.hosts[machine].slurm;
  for (const std::string& setting : plan.environment) {
    if (describes_tasks(setting) ||
        (component == SlurmShare::kWhole && describes_components(setting)))
      words.push_back("--unset=" + setting.substr(0, setting.find('=')));
  }
  // Releases before 24.11 would refuse the option that this variable stands for.
  words.emplace_back("SLURM_OOM_KILL_STEP=0");
  // srun lets a step outlive a broken connection only if this is set, as it is for a user's shell.
  words.push_back(formatted("{}=0", kTerminalVariable));
  words.insert(words.end(),
               {"srun", "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none", "--overlap",
                "--whole", "--cpu-bind=none", "--input=all", "--export=ALL", "--ntasks-per-node=1",
                "--job-name=tidelock", "--nodes=1", "--ntasks=1", "--nodelist=" + node});
  // Left to itself, the step would get only as many GPUs as one of the user's tasks.
  if (gpus > 0) words.push_back(formatted("--gpus={}", gpus));
  if (component != SlurmShare::kWhole) words.push_back(formatted("--het-group={}", component));
  words.insert(words.end(), command.begin(), command.end());
  return words;
}

Strings rank_settings(const Plan& plan, const Variables& variables, Rank rank, Place place) {
  const std::size_t slot = number_of(place.slot);
  Strings settings{formatted("SLURM_PROCID={}", rank),
                   formatted("SLURM_LOCALID={}", slot),
                   formatted("SLURM_NTASKS={}", plan.world_size()),
                   formatted("SLURM_NPROCS={}", plan.world_size()),
                   formatted("SLURM_NODEID={}", place.machine),
                   formatted("SLURM_NNODES={}", plan.hosts.size())};
  const auto value = [&](const std::string& name) {
    const auto found = variables.find(name);
    return found != variables.end() ? found->second : "";
  };
  const int component = plan.hosts[place.machine].slurm.component;
  const auto count = [&](const std::string& name) {
    return count_in(value(name_in(component, name)));
  };
  const std::size_t per_task = count("SLURM_GPUS_PER_TASK");
  const std::size_t per_gpu = count("SLURM_NTASKS_PER_GPU");
  if (per_task == 0 && per_gpu == 0) return settings;
  const std::size_t first = per_task > 0 ? slot * per_task : slot / per_gpu;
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
