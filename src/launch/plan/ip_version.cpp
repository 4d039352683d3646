#include "launch/plan/ip_version.hpp"

#include <algorithm>

#include "base/format.hpp"

namespace tidelock::launch {

int family_of(const Plan& plan) {
  const auto decides = [](const Host& host) {
    return !host.is_added() && host.address.ip.family() == AF_INET6;
  };
  return std::ranges::any_of(plan.hosts, decides) ? AF_INET6 : AF_INET;
}

Ip listening_ip(const Plan& plan, const Ip& own) {
  if (plan.on_loopback()) return own;
  return any_ip(own.family() == AF_INET6 ? AF_INET6 : family_of(plan));
}

void require_same_version(const Plan& plan, const Host& host) {
  if (host.address.ip.family() == AF_INET6 && family_of(plan) == AF_INET) {
    throw UserError(
        formatted("the job uses IPv4 only, so it cannot reach {}", to_string(host.address.ip)), 1);
  }
}

}  // namespace tidelock::launch
