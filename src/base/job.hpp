// What every machine of a job knows before it starts.
#pragma once

#include <netinet/in.h>

#include <array>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidelock {

// Gives each rank the id of its job.
inline constexpr const char* kJobVariable = "TIDELOCK_JOB_ID";

using Key = std::array<unsigned char, 32>;

struct MachineEntry {
  std::string name;       // what MPI_Get_processor_name returns there
  sockaddr_in address{};  // its engine's TCP and UDP port
};

struct Job {
  std::vector<MachineEntry> machines;
  std::vector<MachineId> machine_of;  // by rank
  Time expel_after = 30s;
  Time hold_limit = 600s;  // zero for never
};

}  // namespace tidelock
