// Serves the `tidelock` tool from the engine's loop: status, stop, drains and faults.
#pragma once

#include <list>
#include <set>

#include "launch/link/channel.hpp"
#include "launch/link/pulse.hpp"
#include "launch/machine/rank_processes.hpp"

namespace tidelock::launch {

class Accountant;
class Ensemble;

class AdminDesk {
 public:
  // `ensemble` is null in any other job.
  AdminDesk(const Plan& plan, MachineId self, engine::Engine& engine, engine::Poller& poller,
            RankProcesses& ranks, Channel& agent, Ensemble* ensemble, Accountant& accountant);

  void admit(Fd connection);
  void tick(Time now);
  // To launchers that await the job's end here. See OtherHosts.
  void tell_waiters(const Json& news);
  // admissions.cpp has these, and the rest of what it takes to add a machine.
  void machine_added(MachineId machine, std::uint64_t token);
  void admission_refused(std::uint64_t token, const std::string& why);
  void take_result(const Json& addition) {
    additions_[addition.at("token")] = addition.at("result");
  }

 private:
  struct Visitor {
    Time arrived{};
    std::optional<Channel> channel;
    bool awaits_end = false;
    bool is_newcomer = false;
    std::uint64_t admission = 0;        // the token of one that it awaits
    std::vector<MachineId> old_selves;  // the machines that its host was before
  };

  Json answer(const std::string& type, const Json& request);
  void ask_to_admit(Visitor& visitor, const Json& request);
  // What counts against the job's time limit.
  double seconds_run() const { return plan_.age_s + to_seconds(clock_.running()); }
  Json add(const Json& request);
  Json describe_job() const;
  Json describe_machine() const;
  Json describe_rank(const RankProcesses::View& view) const;
  Json fault(const Json& request);
  Json drain(const Json& request);
  Json save(const Json& request);

  const Plan& plan_;
  std::string job_id_;
  MachineId self_;
  engine::Engine& engine_;
  engine::Poller& poller_;
  RankProcesses& ranks_;
  Channel& agent_;
  Ensemble* ensemble_;
  Accountant& accountant_;
  Time started_;
  RunningClock clock_{read_clock, kBeatInterval};
  std::list<Visitor> visitors_;
  std::map<Rank, Time> resume_at_;
  std::set<std::uint64_t> admissions_;  // that this machine has asked for, and not seen granted
  std::map<std::uint64_t, Json> additions_;  // the launcher's results, until the tool asks again
  std::vector<Json> orders_;                 // for the agent
};

}  // namespace tidelock::launch
