// What it takes to start a rank. For the first world that is all checked before the job starts.
#pragma once

#include <memory>

#include "base/fd.hpp"
#include "launch/machine/attempt_processes.hpp"
#include "launch/machine/binding.hpp"

namespace tidelock::launch {

struct Executable {
  std::string path;
  Strings arguments;
  Variables variables;
  Strings environment;  // the same, as NAME=VALUE
  std::string directory;
  std::size_t threads = 0;  // that its environment asks for
};

struct RankSpec {
  Rank rank = 0;
  std::shared_ptr<const Executable> executable;
  Strings settings;       // NAME=VALUE, on top of the executable's
  Processors processors;  // empty if it is not bound
  Processors pool;        // if any, it runs on these, and only its worker on `processors`
  Fd input;               // empty for /dev/null
  Fd output;
  Fd errors;
  std::optional<ProcessMark> mark;  // in an attempt, these two are for set_apart()
  Lifelines lifelines;
};

// These throw UserError if a program cannot be run on this host, and leave the descriptors empty.
// `number` is the program's MPI_APPNUM.
std::shared_ptr<const Executable> find_executable(const Plan& plan, MachineId machine,
                                                  const Program& program, std::size_t number);
RankSpec specify_rank(const Plan& plan, const Binding& binding, Rank rank, Place place,
                      std::shared_ptr<const Executable> executable);
std::vector<RankSpec> specify_first_ranks(const Plan& plan, const Binding& binding,
                                          MachineId machine);

}  // namespace tidelock::launch
