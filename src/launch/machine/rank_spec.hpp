// What it takes to start a rank, all worked out and checked before the job starts.
#pragma once

#include <sched.h>

#include <memory>

#include "base/fd.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

struct Executable {
  std::string path;
  Strings arguments;
  Strings environment;
  std::string directory;
};

struct RankSpec {
  Rank rank = 0;
  std::shared_ptr<const Executable> executable;
  std::optional<cpu_set_t> processors;
  Fd input;  // empty for /dev/null
  Fd output;
  Fd errors;
};

// Leaves the descriptors empty. Throws UserError if a program cannot be run on this host.
std::vector<RankSpec> specify_ranks(const Plan& plan, MachineId machine);

}  // namespace tidelock::launch
