// Which version of IP a job uses.
#pragma once

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

// AF_INET6 if any of its first hosts has such an address, and otherwise AF_INET.
int family_of(const Plan& plan);
// Where the engine that is reached at `own` listens. With IPv6, that takes in IPv4 too.
Ip listening_ip(const Plan& plan, const Ip& own);
// Throws UserError if the job's engines could not send to this new host.
void require_same_version(const Plan& plan, const Host& host);

}  // namespace tidelock::launch
