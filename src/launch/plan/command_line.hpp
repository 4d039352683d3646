// mpiexec's command line, in the spellings of the MPI standard, MPICH and Open MPI.
#pragma once

#include "launch/plan/placement.hpp"

namespace tidelock::launch {

struct CommandLine {
  enum class Action : std::uint8_t { kRun, kHelp, kVersion };
  Action action = Action::kRun;
  Plan plan;  // those parts that options set directly
  RankOrder order;
  MachineId machines = 0;
  MachineId spare_machines = 0;
  std::string team_option;         // one that was given, and needs --team-size
  std::string folder_option;       // likewise, and needs --checkpoint-dir
  std::size_t cores_per_rank = 0;  // from PE=N
  std::vector<HostEntry> hosts;
  std::string self;
  std::string join;  // a member of the running job
  std::string key_file;
  std::string launcher;
  std::uint16_t port = 0;
  Strings environment;  // NAME=VALUE for every program
  Strings exported;     // the settings that -x took from this host
  std::string directory;
};

// Throws UserError.
CommandLine parse_command_line(const Strings& arguments);
std::string usage();

}  // namespace tidelock::launch
