// One machine's part in saving a job's state before SIGTERM or the time limit ends it. Ranks that
// make State or Queue calls are spared the signal, and are asked to save. The launcher ends the job
// once every machine has said that all is on disk.
#pragma once

#include "launch/link/channel.hpp"
#include "launch/machine/event_recorder.hpp"
#include "launch/machine/rank_processes.hpp"
#include "protocol/checkpoint/pacer.hpp"

namespace tidelock::launch {

// Those of the ranks that have not finalized.
std::vector<protocol::checkpoint::Pacer::Debt> saves_owed(engine::Engine& engine);

class LastSaves {
 public:
  LastSaves(engine::Engine& engine, protocol::checkpoint::Disk& disk, RankProcesses& ranks,
            Channel& agent)
      : engine_(engine), disk_(disk), ranks_(ranks), agent_(agent) {}

  // Before the ranks are warned.
  void begin();
  void tick(Time now);
  // At the end, when the engine has gone.
  void name_unwritten(EventRecorder& events) const;

 private:
  void look();

  engine::Engine& engine_;
  protocol::checkpoint::Disk& disk_;
  RankProcesses& ranks_;
  Channel& agent_;
  bool has_begun_ = false;
  bool has_savers_ = false;
  bool is_saved_ = false;
  Time next_look_{};
  std::map<std::string, std::int64_t> unwritten_;  // steps, or -1, by name
};

}  // namespace tidelock::launch
