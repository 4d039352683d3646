#include "launch/plan/make_plan.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cstring>
#include <filesystem>

#include "base/format.hpp"
#include "launch/link/json.hpp"
#include "launch/plan/ip_version.hpp"
#include "launch/plan/key.hpp"
#include "launch/plan/slot_claims.hpp"
#include "launch/plan/slurm.hpp"
#include "launch/plan/team_layout.hpp"
#include "launch/system/deadline.hpp"
#include "launch/system/files.hpp"
#include "launch/system/network.hpp"
#include "launch/system/process.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

void check_combination(const CommandLine& request) {
  if (request.machines != 0 && !request.hosts.empty()) {
    throw UserError("--machines makes stand-ins on this host, so it cannot go with a host list");
  }
  if (request.port != 0 && request.port + request.machines > UINT16_MAX + 1) {
    throw UserError(
        formatted("--port {} leaves too few ports for {} stand-ins, which count up from it",
                  request.port, request.machines));
  }
  if (!request.team_option.empty() && !request.plan.has_teams())
    throw UserError(request.team_option + " is for teams, and needs --team-size");
  if (!request.folder_option.empty() && request.plan.checkpoint_dir.empty() &&
      !request.plan.is_ensemble())
    throw UserError(request.folder_option + " is for saves on disk, and needs --checkpoint-dir");
  if (request.plan.remote.shell.empty()) throw UserError("--launcher-exec needs a command");
  if (request.launcher == "slurm" && !slurm::in_allocation()) {
    throw UserError("--launcher slurm works only inside an allocation; use salloc or sbatch");
  }
  if (request.self.empty()) return;
  if (request.key_file.empty()) {
    throw UserError("--self needs --key-file, with the same contents on every host");
  }
  if (!request.plan.interface.empty()) {
    throw UserError("--iface cannot go with --self; put that network's addresses in the hostfile");
  }
}

std::vector<HostEntry> stand_ins(MachineId count) {
  const std::string name = host_name();
  if (count == 1) return {{.name = name}};
  std::vector<HostEntry> hosts;
  for (MachineId i = 0; i < count; ++i) hosts.push_back({.name = formatted("{}-m{}", name, i)});
  return hosts;
}

Rank count_ranks(CommandLine& request) {
  std::uint64_t total = 0;
  for (Program& program : request.plan.programs) {
    if (program.ranks == 0) {
      const bool alone = request.plan.programs.size() == 1;
      program.ranks =
          alone ? count_slots(without_spares(request.hosts, request.spare_machines), request.order)
                : 1;
    }
    total += program.ranks;
  }
  if (total > kMaxRanks) throw UserError(formatted("a job has at most {} ranks", kMaxRanks));
  return total;
}

std::string machine_name(const HostEntry& entry) { return with_port(entry.name, entry.port); }

MachineId find_self(const CommandLine& request) {
  std::vector<MachineId> near;
  for (MachineId id = 0; id < request.hosts.size(); ++id) {
    const HostEntry& entry = request.hosts[id];
    if (boost::iequals(machine_name(entry), request.self)) return id;
    if (entry.is_called(request.self)) near.push_back(id);
  }
  if (near.size() == 1) return near[0];
  throw UserError(formatted("--self {} matches {} host in the list, which starts with {}",
                            request.self, near.empty() ? "no" : "more than one",
                            machine_name(request.hosts[0])));
}

// Empty outside an allocation of Slurm or PBS, and if it has no bearing on this job.
std::vector<HostEntry> allocation_for(const CommandLine& request) {
  if (request.machines != 0) return {};
  if (!request.hosts.empty()) {
    const auto elsewhere = [](const HostEntry& host) { return host.name != "localhost"; };
    const bool by_srun = request.plan.remote.by_srun && request.self.empty() &&
                         std::ranges::any_of(request.hosts, elsewhere);
    return by_srun ? slurm::allocated_hosts() : std::vector<HostEntry>{};
  }
  if (slurm::in_allocation()) {
    if (slurm::is_among_ranks()) return {};
    slurm::refuse_copies();
    return slurm::allocated_hosts();
  }
  const char* path = std::getenv("PBS_NODEFILE");
  if (path == nullptr) return {};
  return parse_hostfile(read_file(path, "PBS node file"), path);
}

Host locate(const CommandLine& request, MachineId id, slurm::NodeFinder& nodes, int family) {
  const HostEntry& entry = request.hosts[id];
  const Plan& plan = request.plan;
  Host host{.name = machine_name(entry),
            .login = entry.user.empty() ? entry.name : entry.user + "@" + entry.name,
            .slots = slots_of(entry, request.order),
            .failure_domain = entry.failure_domain};
  host.address.port = entry.port != 0 ? entry.port : request.port;
  if (plan.stand_ins) {
    if (request.port != 0) host.address.port += id;
    host.address.ip = Ip::loopback();
    host.local = true;
    return host;
  }
  const HostEntry* node = nodes.find(entry);
  if (node != nullptr) host.slurm = node->slurm;
  if (node != nullptr && host.failure_domain.empty()) host.failure_domain = node->failure_domain;
  // Another name of a node may stand for another of its networks.
  const bool by_slurm = node != nullptr && node->name == entry.name && !node->address.empty();
  host.address.ip = resolve(by_slurm ? node->address : entry.name, family);
  if (plan.self) {
    if (host.address.port == 0) host.address.port = kDefaultPort;
    host.local = id == *plan.self;
  } else {
    // Outside a step, ranks would get this shell's CPUs and GPUs, and none of Slurm's signals.
    host.local = request.launcher.empty() && is_own_address(host.address.ip) &&
                 (host.slurm.node.empty() || !plan.remote.by_srun);
    if (plan.remote.by_srun && !host.local && host.slurm.node.empty()) {
      throw UserError(formatted("{} is not in the Slurm allocation, whose nodes are {}", entry.name,
                                nodes.names()));
    }
  }
  return host;
}

bool is_far(const Host& host) { return !host.local && !host.address.ip.is_loopback(); }

// Two names of one host must not pass for two machines, which are trusted to fail apart. With
// --self, the hosts may resolve names differently, and two such machines cannot share their port.
void merge_aliases(Plan& plan) {
  if (plan.stand_ins || plan.self) return;
  std::map<std::pair<std::string, std::uint16_t>, MachineId> seen;
  std::vector<MachineId> merged;
  const bool has_other_hosts = std::ranges::any_of(plan.hosts, is_far);
  for (Host& host : std::exchange(plan.hosts, {})) {
    const Ip ip =
        has_other_hosts && is_own_address(host.address.ip) ? Ip::loopback() : host.address.ip;
    // Slurm may run several nodes at one address.
    const std::string where = host.slurm.node.empty() ? to_string(ip) : host.slurm.node;
    const auto [place, is_new] = seen.try_emplace({where, host.address.port}, plan.hosts.size());
    if (is_new) {
      plan.hosts.push_back(std::move(host));
    } else {
      Host& same = plan.hosts[place->second];
      same.slots += host.slots;
      if (same.failure_domain.empty()) same.failure_domain = host.failure_domain;
    }
    merged.push_back(place->second);
  }
  for (MachineId& machine : plan.machine_of) machine = merged[machine];
}

// Only a job with spare machines is expected to use more slots than its first ranks do.
void settle_slots(Plan& plan, bool has_spares) {
  std::vector<std::uint32_t> used(plan.hosts.size());
  for (const MachineId machine : plan.machine_of) ++used[machine];
  const std::uint32_t fullest = std::ranges::max(used);
  for (MachineId id = 0; id < used.size(); ++id) {
    Host& host = plan.hosts[id];
    host.slots = plan.stand_ins ? fullest : std::max(host.slots, used[id]);
    if (!has_spares && used[id] > 0) host.extra_slots = host.slots - used[id];
  }
}

// Many systems map their own name to a loopback address, which means another host elsewhere.
void make_addresses_meaningful(Plan& plan) {
  if (const Ip ip = plan.hosts[0].address.ip;
      plan.hosts.size() == 1 && (plan.self || is_own_address(ip)) && !ip.is_loopback()) {
    plan.hosts[0].address.ip = Ip::loopback();
  }
  const auto far = std::ranges::find_if(plan.hosts, is_far);
  plan.remote.launcher.ip = Ip::loopback();
  if (far == plan.hosts.end() || plan.self) return;
  // A login node may lack the interface. A host of the job that does says so itself.
  const std::optional<Ip> own = find_interface(plan.interface, family_of(plan));
  plan.remote.launcher.ip = own ? *own : source_address_for(far->name, far->address.ip);
  for (Host& host : plan.hosts) {
    if (host.address.ip.is_loopback()) host.address.ip = plan.remote.launcher.ip;
  }
}

// A share that an earlier attempt left waiting has the same hosts and key, and must not join.
void describe_launch(CommandLine& request) {
  Plan& plan = request.plan;
  const auto typed = [&](Strings settings) {
    for (const std::string& setting : request.exported) std::erase(settings, setting);
    return settings;
  };
  Json commands = typed(request.environment);
  for (Program& program : plan.programs) {
    if (program.directory.empty()) program.directory = std::filesystem::current_path();
    const std::string directory =
        (std::filesystem::path(program.directory) / "").lexically_normal();
    commands.push_back({program.ranks, program.command, typed(program.environment), directory});
  }
  if (plan.has_teams()) commands.push_back(plan.teams);
  if (!request.folder_option.empty()) commands.push_back(plan.saves);
  plan.commands = pack(commands);
  // The parts of an array, or of a heterogeneous job, have ids of their own beside the whole's.
  for (const char* name : {"SLURM_ARRAY_JOB_ID", "SLURM_JOB_ID_HET_GROUP_0", "SLURM_JOB_ID",
                           "PBS_JOBID", "LSB_JOBID"}) {
    if (const char* id = std::getenv(name)) {
      plan.scheduler_job.assign(id, std::strcspn(id, "["));
      break;
    }
  }
}

void describe_surroundings(CommandLine& request) {
  Plan& plan = request.plan;
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  plan.inheritance = {umask(0), stack.rlim_cur};
  umask(plan.inheritance.umask);
  plan.environment = own_environment();
  if (slurm::in_allocation() || std::getenv("PBS_NODEFILE") != nullptr) {
    std::erase_if(plan.environment, [](const std::string& setting) {
      return std::ranges::count(kGpuVariables, setting.substr(0, setting.find('='))) > 0;
    });
  }
  for (Program& program : plan.programs) {
    program.environment.insert(program.environment.begin(), request.environment.begin(),
                               request.environment.end());
  }
  const char* timeout = std::getenv("MPIEXEC_TIMEOUT");
  if (timeout != nullptr && plan.limits.run_timeout_s == 0) {
    plan.limits.run_timeout_s = std::max(parse_seconds(timeout, "MPIEXEC_TIMEOUT", -1), 0.0);
  }
  plan.interactive = isatty(STDIN_FILENO) != 0;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    plan.output.shows_prompts.at(stream) = plan.interactive && isatty(stream) != 0;
  }
  plan.remote.mpiexec = std::filesystem::read_symlink("/proc/self/exe");
}

}  // namespace

Plan make_plan(CommandLine request) {
  check_combination(request);
  Plan& plan = request.plan;
  const Deadline deadline(
      plan.limits.start_timeout_s,
      formatted("Slurm or the name service did not answer within {} s (--start-timeout)",
                plan.limits.start_timeout_s));
  // A rank that is bound to a socket or a NUMA node has its cores there.
  if (request.cores_per_rank > 0 && plan.bind_to != "socket" && plan.bind_to != "numa") {
    plan.units_per_rank = request.cores_per_rank;
  }
  if ((plan.units_per_rank > 1 || request.cores_per_rank > 0) && plan.bind_to == "auto") {
    plan.bind_to = "core";
  }
  plan.remote.by_srun = request.launcher != "ssh" && slurm::in_allocation();
  const std::vector<HostEntry> allocated = allocation_for(request);
  plan.remote.signals_only_agents =
      plan.remote.by_srun && !allocated.empty() && slurm::tracks_process_groups();
  const bool takes_allocation = request.hosts.empty() && !allocated.empty();
  if (takes_allocation) request.hosts = allocated;
  if (takes_allocation && plan.remote.by_srun && request.self.empty()) {
    slurm::drop_silent(request.hosts);
  }
  if (request.hosts.empty()) {
    if (!request.self.empty()) throw UserError("--self needs --hostfile");
    request.hosts = stand_ins(std::max<MachineId>(request.machines, 1));
    plan.stand_ins = true;
  }
  const Rank ranks = count_ranks(request);
  if (plan.has_teams()) check_teams(plan.teams, ranks);
  if (takes_allocation && request.self.empty()) {
    const char* id = std::getenv(slurm::in_allocation() ? "SLURM_JOB_ID" : "PBS_NODEFILE");
    request.hosts = claim_slots(id != nullptr ? id : "", request.hosts, request.order, ranks,
                                request.spare_machines > 0);
  }
  const std::vector<HostEntry> working = without_spares(request.hosts, request.spare_machines);
  plan.machine_of = place_ranks(working, request.order, ranks);
  MachineId last_used = std::ranges::max(plan.machine_of);
  if (plan.has_teams()) {
    plan.machine_of = lay_out_teams(plan, working, request.order);
    last_used = std::max(last_used, std::ranges::max(plan.machine_of));
  }
  request.hosts = DistinctHosts(request.hosts).hosts;
  if (!request.self.empty()) plan.self = find_self(request);
  plan.key = request.key_file.empty() ? random_key() : read_key_file(request.key_file);

  const MachineId used = request.spare_machines > 0 ? request.hosts.size() : last_used + 1;
  if (plan.self >= used) {
    throw UserError(formatted("the ranks fit on the first {} hosts, so {} has nothing to run", used,
                              request.self),
                    0);
  }
  slurm::NodeFinder nodes(allocated);
  for (MachineId id = 0; id < used; ++id) plan.hosts.push_back(locate(request, id, nodes, AF_INET));
  // A host that has only IPv6 must reach those that have both.
  if (family_of(plan) == AF_INET6) {
    for (MachineId id = 0; id < used; ++id) plan.hosts[id] = locate(request, id, nodes, AF_INET6);
  }
  merge_aliases(plan);
  settle_slots(plan, request.spare_machines > 0);
  make_addresses_meaningful(plan);
  describe_launch(request);
  describe_surroundings(request);
  return std::move(plan);
}

}  // namespace tidelock::launch
