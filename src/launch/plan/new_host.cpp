#include "launch/plan/new_host.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "launch/plan/ip_version.hpp"
#include "launch/plan/slurm.hpp"

namespace tidelock::launch {
namespace {

bool is_called(const Host& host, const std::string& name) {
  const auto [own, own_port] = split_host(host.name);
  const auto [other, other_port] = split_host(name);
  return own_port == other_port && HostEntry{.name = own}.is_called(other);
}

void locate_in_allocation(const HostEntry& entry, int family, Host& host) {
  slurm::NodeFinder nodes(slurm::allocated_hosts());
  const HostEntry* node = nodes.find(entry);
  if (node == nullptr) {
    throw UserError(formatted("{} is not in the job's Slurm allocation, whose nodes are {}",
                              entry.name, nodes.names()));
  }
  host.slurm = node->slurm;
  host.slots = node->slots;
  if (host.failure_domain.empty()) host.failure_domain = node->failure_domain;
  host.address.ip = resolve(
      node->name != entry.name || node->address.empty() ? entry.name : node->address, family);
}

void locate(const Plan& plan, const HostEntry& entry, Host& host) {
  if (plan.remote.by_srun && !plan.hosts[0].slurm.node.empty()) {
    locate_in_allocation(entry, family_of(plan), host);
  } else {
    // With --launcher, even this host is reached by a login.
    const auto is_own_login = [](const Host& its) {
      return !its.local && is_own_address(its.address.ip);
    };
    host.address.ip = resolve(entry.name, family_of(plan));
    host.local = is_own_address(host.address.ip) && std::ranges::none_of(plan.hosts, is_own_login);
  }
  if (plan.on_loopback() && !is_own_address(host.address.ip)) {
    throw UserError("the job was started on one host, and so listens on its loopback only");
  }
  if (plan.on_loopback() != host.address.ip.is_loopback())
    host.address.ip = plan.remote.launcher.ip;
  if (plan.interface.empty()) require_same_version(plan, host);
}

}  // namespace

Host new_host_called(const Plan& plan, const std::string& name) {
  Host host{.name = name, .login = name, .address = {.port = plan.hosts[0].address.port}};
  host.slots =
      std::ranges::max(std::span(plan.hosts).first(plan.first_hosts()), {}, &Host::slots).slots;
  for (const Host& earlier : plan.hosts) {
    if (is_called(earlier, name) && earlier.added_as != kMostMachines) host = earlier;
  }
  host.extra_slots = 0;
  host.added_as = kMostMachines;
  if (plan.stand_ins) host.address.port = 0;
  return host;
}

void recall_domain(const Plan& plan, Host& host) {
  const auto has_its_name = [&](const Host& earlier) {
    return earlier.name == host.name && earlier.added_as != kMostMachines;
  };
  if (plan.stand_ins || std::ranges::any_of(plan.hosts, has_its_name)) return;
  for (const Host& earlier : plan.hosts) {
    if (earlier.address.ip == host.address.ip && !earlier.failure_domain.empty())
      host.failure_domain = earlier.failure_domain;
  }
}

Host locate_new_host(const Plan& plan, const std::string& text) {
  if (text.empty()) {
    Host host = new_host_called(plan, formatted("{}-m{}", host_name(), plan.hosts.size()));
    host.address.ip = plan.remote.launcher.ip;
    host.local = true;
    return host;
  }
  const HostEntry entry = parse_host_line(text, "tidelock add");
  Host host = new_host_called(plan, with_port(entry.name, entry.port));
  // A host may return with another address. The name of a stand-in has none.
  if (!host.local || (!plan.stand_ins && !entry.name.starts_with(host_name() + "-m")))
    locate(plan, entry, host);
  if (!entry.user.empty() || host.login.empty() || host.login == host.name)
    host.login = entry.user.empty() ? entry.name : entry.user + "@" + entry.name;
  recall_domain(plan, host);
  if (!entry.failure_domain.empty()) host.failure_domain = entry.failure_domain;
  if (entry.port != 0) host.address.port = entry.port;
  if (entry.slots > 0) host.slots = entry.slots;
  return host;
}

}  // namespace tidelock::launch
