// Lists of hosts, in the forms of Open MPI, MPICH and PBS.
#pragma once

#include <string_view>

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

struct HostEntry {
  std::string name;
  std::string user;        // for the remote shell
  std::uint16_t port = 0;  // 0 if not given
  Rank slots = 1;
  std::string address;  // to resolve in place of the name, if not empty
  SlurmShare slurm;
};

// Entries with the same name and port are merged, in order of first appearance. `source` names the
// list in errors.
std::vector<HostEntry> parse_hosts(std::string_view text, std::string_view source);

}  // namespace tidelock::launch
