// What it takes to start the ranks and commands of an attempt, and to find them again.
#pragma once

#include "launch/machine/attempt_thread.hpp"
#include "launch/machine/ensemble_share.hpp"
#include "launch/machine/later_ranks.hpp"

namespace tidelock::launch {

// Threads share this, and may outlast the engine. Its methods wait for the file system.
struct AttemptSpec {
  std::shared_ptr<const LaterRanks> machine;
  MachineId self = 0;
  AttemptSetup setup;
  std::shared_ptr<AttemptThread> thread;

  // These throw UserError or std::system_error.
  RankSpec specify_rank(Rank rank, WorldRank in_world, SlotId slot) const;
  RankSpec specify_command(const std::string& text, AttemptThread::Writer writer) const;

  // This process adopts all that ranks and commands leave running. A machine is one process group,
  // so those of an attempt can be told only by their environment.
  std::vector<pid_t> leftovers(bool of_ranks_only) const;
  // With their descendants. Returns the name of one, if there were any.
  std::optional<std::string> kill_leftovers(bool of_ranks_only) const;
};

// Puts `directory` before each command of a shell's text that is a relative path to a file there.
std::string anchor_commands(const std::string& text, const std::string& directory);

}  // namespace tidelock::launch
