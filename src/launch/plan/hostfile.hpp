// Lists of hosts, in the forms of Open MPI, MPICH, PBS, LSF, Grid Engine and /etc/hosts.
#pragma once

#include <string_view>

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

struct HostEntry {
  std::string name;
  Strings other_names;
  std::string user;        // for the remote shell
  std::uint16_t port = 0;  // 0 if not given
  Rank slots = 1;
  std::string address;  // to resolve in place of the name, if not empty
  SlurmShare slurm;
  std::string failure_domain;  // empty if not given

  // With or without a domain, and in any case.
  bool is_called(const std::string& text) const;
};

// Both return the entries as they are listed, so a host may recur. `source` names the list in
// errors. A file has a line for each entry, unless it has only one line.
std::vector<HostEntry> parse_hostfile(std::string_view text, std::string_view source);
std::vector<HostEntry> parse_host_list(const std::string& text, std::string_view source);

// One line of a hostfile that has others too, but with no slots if it gives no count.
HostEntry parse_host_line(const std::string& line, std::string_view source);

// Entries with the same name and port are one host, which has the slots of them all.
struct DistinctHosts {
  // Throws UserError if the entries of a host contradict each other.
  explicit DistinctHosts(const std::vector<HostEntry>& entries);

  std::vector<HostEntry> hosts;  // in order of first appearance
  std::vector<MachineId> host_of_entry;
};

}  // namespace tidelock::launch
