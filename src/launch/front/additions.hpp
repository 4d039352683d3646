// The launcher's side of `tidelock add`. The tool repeats its request, through any machine, until
// it has the result.
#pragma once

#include "launch/front/agents.hpp"

namespace tidelock::launch {

// Reasons for which a host could not be added.
std::string why_it_did_not_join(const Json& outcome);
std::string late_start(const Plan& plan);

class Additions {
 public:
  Additions(Plan& plan, Agents& agents, const RunningClock& clock)
      : plan_(plan), agents_(agents), clock_(clock) {}

  void request(Agents::Entry& through, const Json& message, bool job_is_ending);
  // For the launcher's own wish. The host may also ask `others` to admit it.
  void add(std::uint64_t token, const Host& host, const std::vector<Host>& others);
  // Whether that has failed or succeeded by now.
  bool take_result(std::uint64_t token) { return results_.erase(token) > 0; }
  // These two are for an agent that is joining.
  void succeed(Agents::Entry& agent, MachineId id);
  void fail(Agents::Entry& agent, const std::string& reason);
  void tick();

 private:
  struct Pending {
    std::uint64_t token = 0;
    Time deadline{};
  };

  Host locate(const std::string& text) const;
  void start(std::uint64_t token, const Host& host, const std::vector<Host>& others);
  void conclude(const Agents::Entry& agent, const Json& result);

  Plan& plan_;
  Agents& agents_;
  const RunningClock& clock_;
  std::map<MachineId, Pending> pending_;
  std::map<std::uint64_t, std::string> results_;  // by token, and packed; empty until there is one
};

}  // namespace tidelock::launch
