#include "launch/plan/srun_plan.hpp"

#include <algorithm>
#include <filesystem>

#include "base/format.hpp"
#include "base/local_socket.hpp"
#include "base/proc.hpp"
#include "launch/link/json.hpp"
#include "launch/link/pmi.hpp"
#include "launch/plan/ip_version.hpp"
#include "launch/plan/key.hpp"
#include "launch/plan/make_plan.hpp"
#include "launch/system/deadline.hpp"
#include "launch/system/process_state.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::launch {
namespace {

using mpi::port::kSrunOptionsVariable;

// No rank can be respawned with this.
constexpr const char* kUnknownCommand = "(the differing commands of srun's tasks)";
// srun has settled what the other options of mpiexec are for.
constexpr std::array kOptions{
    "--checkpoint-dir", "--checkpoint-every", "--checkpoint-keep", "--events",   "--expel-after",
    "--grace",          "--hold-limit",       "--iface",           "--key-file", "--port",
    "--restore-before", "--start-timeout",    "--timeout"};

CommandLine read_options() {
  // Here the limit also covers all that a program does before MPI_Init.
  Strings words{"--start-timeout=600", "--machines=1"};
  bool awaits_value = false;
  for (const std::string& word : split(variable(kSrunOptionsVariable), " \t\n")) {
    words.push_back(word);
    if (std::exchange(awaits_value, false)) continue;
    if (std::ranges::count(kOptions, word.substr(0, word.find('='))) == 0) {
      throw UserError(formatted("{} cannot have '{}'; it takes {}", kSrunOptionsVariable, word,
                                fmt::join(kOptions, ", ")));
    }
    awaits_value = word.find('=') == std::string::npos;
  }
  if (!awaits_value) words.emplace_back("srun");
  return parse_command_line(words);
}

// Python finds its environment by the name that it was called by, so that is kept if it still
// holds.
Strings command_of(pid_t task) {
  Strings command = arguments_of(task);
  const std::filesystem::path program = proc_folder(task) + "/exe";
  std::error_code absent;
  if (command.at(0).find('/') != std::string::npos && !equivalent(program, command[0], absent)) {
    command[0] = read_symlink(program);
  }
  return command;
}

// The node's address, or its name if that means something only to other hosts.
std::string own_address(const std::string& interface, int family) {
  if (!interface.empty()) return to_string(interface_address(interface, family));
  const Ip ip = resolve(host_name(), family);
  return ip.is_loopback() ? host_name() : to_string(ip);
}

Json describe_node(const CommandLine& request, SrunPlan& own) {
  own.listener = listen_locally();
  own.reserved_port = reserve_engine_port(request.port);
  Json node{{"v4", own_address(request.plan.interface, AF_INET)},
            {"v6", own_address(request.plan.interface, AF_INET6)},
            {"port", local_address(own.reserved_port.get()).port}};
  // As in "root.rack2.node7" and "switch.switch.node".
  const Strings path = split(variable("SLURM_TOPOLOGY_ADDR"), ".");
  const std::size_t levels = split(variable("SLURM_TOPOLOGY_ADDR_PATTERN"), ".").size();
  node["domain"] = levels >= 2 && path.size() >= levels ? path[levels - 2] : "";
  return node;
}

void locate_nodes(Plan& plan, const std::vector<Json>& nodes, int family) {
  for (MachineId id = 0; id < nodes.size(); ++id) {
    const std::string where = nodes[id].at(family == AF_INET ? "v4" : "v6");
    plan.hosts[id].address = {nodes.size() == 1 ? Ip::loopback() : resolve(where, family),
                              nodes[id].at("port")};
    plan.hosts[id].failure_domain = nodes[id].at("domain");
  }
}

std::string name_of(std::string_view topic, int rank) {
  return formatted("tidelock-{}-{}", topic, rank);
}

Json entry_of(const Pmi& pmi, int rank) { return Json::parse(pmi.get(name_of("task", rank))); }

// Slurm may log all that passes through PMI, so each node gets the key in a form that only it
// opens.
void hand_out_key(Pmi& pmi, const Key& key) {
  for (int rank = 0; rank < pmi.size(); ++rank) {
    const Json task = entry_of(pmi, rank);
    if (task.contains("box")) pmi.put(name_of("key", rank), KeyBox::seal(key, task.at("box")));
  }
}

bool has_any_failed(const Pmi& pmi) {
  for (int rank = 0; rank < pmi.size(); ++rank) {
    if (entry_of(pmi, rank).contains("failed")) return true;
  }
  return false;
}

void read_tasks(const Pmi& pmi, const Json& own, Plan& plan) {
  plan.hosts.clear();
  plan.machine_of.clear();
  std::map<std::string, MachineId> ids;
  std::vector<Json> nodes;
  for (int rank = 0; rank < pmi.size(); ++rank) {
    const Json task = entry_of(pmi, rank);
    const auto [id, is_new] = ids.try_emplace(task.at("name"), nodes.size());
    if (task.contains("failed"))
      throw UserError(formatted("task {} on {} could not start", rank, id->first), 1);
    if (is_new) {
      nodes.push_back(task.at("node"));
      plan.hosts.push_back({.name = id->first, .local = rank == pmi.rank()});
    }
    ++plan.hosts[id->second].slots;
    plan.machine_of.push_back(id->second);
    if (task.at("command") != own.at("command")) plan.programs[0].command = {kUnknownCommand};
  }
  locate_nodes(plan, nodes, AF_INET);
  if (family_of(plan) == AF_INET6) locate_nodes(plan, nodes, AF_INET6);
  plan.self = plan.machine_of[pmi.rank()];
  plan.programs[0].ranks = pmi.size();
}

// Collective. Only a node's first task has a `plan`, and it throws if any node's check does.
void check_on_all_nodes(Pmi& pmi, const std::optional<Plan>& plan, const PlanStep& check) {
  if (!plan) return pmi.fence();
  std::exception_ptr failure;
  try {
    check(*plan);
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  pmi.put(name_of("check", static_cast<int>(plan->self.value())), failure ? "failed" : "passed");
  pmi.fence();
  if (failure) std::rethrow_exception(failure);
  for (int node = 0; node < std::ssize(plan->hosts); ++node) {
    if (pmi.get(name_of("check", node)) != "passed")
      throw UserError(formatted("{} could not start", plan->hosts[node].name), 1);
  }
}

Plan plan_of_task(const CommandLine& request, pid_t task) {
  Plan plan = make_plan(request);
  plan.stand_ins = plan.reads_stdin = plan.interactive = plan.remote.by_srun = false;
  plan.bind_to = "none";
  plan.commands = plan.scheduler_job = variable("PMI_JOBID");
  plan.programs[0].command = command_of(task);
  return plan;
}

}  // namespace

SrunPlan agree_on_plan(pid_t task, const PlanStep& prepare, const PlanStep& check) {
  const CommandLine request = read_options();
  const bool is_first = variable("SLURM_LOCALID") == "0";
  Plan plan;
  SrunPlan result;
  Json own{{"name", variable("SLURMD_NODENAME")},
           {"command", std::hash<std::string>()(pack(arguments_of(task)))}};
  // A task that fails must still publish its entry, since all the others wait for that.
  std::exception_ptr failure;
  try {
    plan = plan_of_task(request, task);
    if (is_first) own["node"] = describe_node(request, result);
    if (variable("SLURM_PROCID") == "0") prepare(plan);
  } catch (const std::exception&) {
    failure = std::current_exception();
    own["failed"] = true;
  }

  const double limit = request.plan.limits.start_timeout_s;
  const Deadline deadline(
      limit, formatted("not every task called MPI_Init within {} s (--start-timeout)", limit));
  Pmi pmi;
  result.rank = static_cast<Rank>(pmi.rank());
  if (is_first && !failure) pmi.tell_node(local_name_of(result.listener));
  const KeyBox box;
  if (is_first) own["box"] = box.public_key();
  pmi.put(name_of("task", pmi.rank()), to_text(own));
  pmi.fence();
  if (pmi.rank() == 0) {
    hand_out_key(pmi, plan.key);
    // After a failure, some tasks would not come to another fence.
    pmi.put(name_of("checks", 0),
            plan.checkpoint_dir.empty() || has_any_failed(pmi) ? "no" : "yes");
  }
  pmi.fence();
  if (failure) std::rethrow_exception(failure);
  if (is_first) {
    read_tasks(pmi, own, plan);
    plan.key = box.open(pmi.get(name_of("key", pmi.rank())));
    result.plan = std::move(plan);
  } else {
    result.meeting_point = pmi.told_to_node();
  }
  if (pmi.get(name_of("checks", 0)) == "yes") check_on_all_nodes(pmi, result.plan, check);
  pmi.finish();
  return result;
}

}  // namespace tidelock::launch
