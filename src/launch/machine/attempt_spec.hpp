// What it takes to start the ranks and commands of an attempt.
#pragma once

#include "launch/machine/attempt_processes.hpp"
#include "launch/machine/attempt_thread.hpp"
#include "launch/machine/later_ranks.hpp"

namespace tidelock::launch {

// Threads share this, and may outlast the engine. Its methods wait for the file system.
struct AttemptSpec {
  std::shared_ptr<const LaterRanks> machine;
  MachineId self = 0;
  std::shared_ptr<AttemptFolder> folder;
  std::shared_ptr<AttemptThread> thread;
  std::map<Rank, ProcessMark> rank_marks;
  ProcessMark command_mark = 0;
  Fd late_programs;  // called by a program that comes to MPI_Init after its rank has ended

  // These throw UserError or std::system_error.
  RankSpec specify_rank(Rank rank, WorldRank in_world, SlotId slot) const;
  RankSpec specify_command(const std::string& text, AttemptThread::Writer writer) const;

  ProcessMarks marks(bool of_ranks_only) const;
};

}  // namespace tidelock::launch
