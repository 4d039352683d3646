#include "launch/plan/host_identity.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {
namespace {

bool is_stand_in(const std::string& name) {
  const std::string start = host_name() + "-m";
  return name.starts_with(start) && name.find_first_not_of("0123456789", start.size()) == name.npos;
}

bool is_other_node(const Plan& plan, const Host& own, const std::string& name) {
  const auto other = std::ranges::find(plan.hosts, name, &Host::name);
  return other != plan.hosts.end() && !other->slurm.node.empty() && !own.slurm.node.empty() &&
         other->slurm.node != own.slurm.node;
}

}  // namespace

bool is_this_host(const Plan& plan, const Host& own, const std::string& name, Ip ip) {
  if (name == own.name) return true;
  if (ip != own.address.ip && (ip.is_loopback() || !is_own_address(ip))) return false;
  return !is_stand_in(name) && !is_stand_in(own.name) &&
         split_host(name).second == split_host(own.name).second && !is_other_node(plan, own, name);
}

void refuse_second_name(const Plan& plan, MachineId self) {
  const auto is_here = [](const Host& host) { return is_own_address(host.address.ip); };
  if (std::ranges::all_of(plan.hosts, is_here)) return;
  const Host& own = plan.hosts[self];
  for (const Host& other : plan.hosts) {
    if (&other != &own && is_this_host(plan, own, other.name, other.address.ip)) {
      throw UserError(
          formatted("{} and {} are one host; list it under one name", own.name, other.name));
    }
  }
}

}  // namespace tidelock::launch
