// Serves the `tidelock` tool from the engine's loop: status, stop, drains and faults.
#pragma once

#include <list>

#include "launch/link/channel.hpp"
#include "launch/machine/rank_processes.hpp"

namespace tidelock::launch {

class AdminDesk {
 public:
  AdminDesk(const Plan& plan, MachineId self, engine::Engine& engine, engine::Poller& poller,
            RankProcesses& ranks, Channel& agent);

  void admit(Fd connection);
  void tick(Time now);

 private:
  struct Visitor {
    Time arrived{};
    std::optional<Channel> channel;
  };

  Json answer(const std::string& type, const Json& request);
  Json describe_job() const;
  Json describe_machine() const;
  Json describe_rank(const RankProcesses::View& view) const;
  Json fault(const Json& request);
  Json drain(const Json& request);

  const Plan& plan_;
  std::string job_id_;
  MachineId self_;
  engine::Engine& engine_;
  engine::Poller& poller_;
  RankProcesses& ranks_;
  Channel& agent_;
  Time started_;
  std::list<Visitor> visitors_;
  std::map<Rank, Time> resume_at_;
  std::vector<Json> orders_;  // for the agent
};

}  // namespace tidelock::launch
