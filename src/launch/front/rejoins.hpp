// In a job with teams, has a host join again whose machine was expelled although it lived. That
// begins once the old machine and its ranks have ended, and goes on until it succeeds.
#pragma once

#include "launch/front/additions.hpp"
#include "launch/front/job_result.hpp"
#include "launch/link/survey.hpp"

namespace tidelock::launch {

class Rejoins {
 public:
  Rejoins(const Plan& plan, Agents& agents, Additions& additions, const JobResult& result,
          engine::Poller& poller, const RunningClock& clock)
      : plan_(plan),
        agents_(agents),
        additions_(additions),
        result_(result),
        poller_(poller),
        clock_(clock) {}

  void ended(const Agents::Entry& agent, const Json& outcome);
  void joined(const Agents::Entry& agent);
  // Whether this launcher has started that host's latest agent by itself.
  bool is_trying(const Host& host) const;
  // `others` are hosts of the job that this launcher has not started.
  void tick(const std::function<std::vector<Host>()>& others);
  bool any_under_way() const;

 private:
  // A machine of which it is not yet known both that it has ended, and that it was expelled.
  struct Missing {
    bool has_ended = false;
    bool is_expelled = false;
    Time since{};
    Time call_at{};
    std::optional<Survey> call;
  };

  struct Record {
    int expulsions = 0;  // in a row, with no long membership between
    int tries = 0;
    Time joined_at{};
    Time expelled_at{};
    std::optional<Time> try_at;
    std::optional<std::uint64_t> token;  // of the addition that is under way
  };

  Time next_try(Time since) const;
  bool has_closed_port(MachineId place, Missing& missing);
  void follow_missing();
  void expelled(const Host& host);

  const Plan& plan_;
  Agents& agents_;
  Additions& additions_;
  const JobResult& result_;
  engine::Poller& poller_;
  const RunningClock& clock_;
  std::set<MachineId> replaced_;  // places in the plan, whose hosts have or are to have later ones
  std::map<MachineId, Missing> missing_;  // by place
  std::map<std::string, Record> hosts_;   // by name
};

}  // namespace tidelock::launch
