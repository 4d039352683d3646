// What it takes to start a rank, all worked out and checked before the job starts.
#pragma once

#include <memory>

#include "base/fd.hpp"
#include "launch/plan/plan.hpp"
#include "launch/system/processors.hpp"

namespace tidelock::launch {

struct Executable {
  std::string path;
  Strings arguments;
  Strings environment;
  std::string directory;
  std::size_t threads = 0;  // that its environment asks for
};

struct RankSpec {
  Rank rank = 0;
  std::shared_ptr<const Executable> executable;
  Strings settings;       // NAME=VALUE, on top of the executable's
  Processors processors;  // empty if it is not bound
  Fd input;               // empty for /dev/null
  Fd output;
  Fd errors;
};

// Leaves the descriptors empty. Throws UserError if a program cannot be run on this host.
std::vector<RankSpec> specify_ranks(const Plan& plan, MachineId machine);

}  // namespace tidelock::launch
