// An engine for a program that was started with no launcher, and runs as one rank.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fd.hpp"

namespace tidelock::mpi::port {

// Leaves this process with the descriptors and environment that mpiexec would have given it.
// Returns true if it has joined the other tasks of an srun. Otherwise its engine says nothing and
// ends with it. Throws std::runtime_error, with advice, if it is one of several that cannot find
// each other.
bool start_without_mpiexec();
// Such a process's status is the job's. This gives it 1 in place of 0, as mpiexec would.
void fail_at_exit(const char* reason);

// Its steps. The socket that run_mpiexec() returns leads to that command's standard input.
std::string find_mpiexec();
Fd run_mpiexec(std::vector<std::string> words);
void take_engine(pid_t engine, const char* settings);

// One rank runs `mpiexec --own-engine PID FLOOR`, with a socket as its standard input. The answer
// is one packet: an Offer, then NAME=VALUE settings that each end in a null, with the descriptors
// attached. The settings name descriptors by number, so the engine's are all FLOOR or more, which
// are free.
inline constexpr std::string_view kOwnEngineOption = "--own-engine";

struct Offer {
  static constexpr std::size_t kMostDescriptors = 16;
  std::int32_t engine_pid = 0;
  std::uint32_t descriptor_count = 0;
  std::int32_t descriptors[kMostDescriptors] = {};
};

}  // namespace tidelock::mpi::port
