// The hosts that have joined a job without its launcher, as by `mpiexec --join`. It passes its
// signals on to them, and when its own hosts have all gone, it asks these how the job ends.
#pragma once

#include <map>

#include "launch/link/survey.hpp"

namespace tidelock::launch {

class OtherHosts {
 public:
  enum class Sign : std::uint8_t { kOver, kSilent, kRuns };

  OtherHosts(const Plan& plan, engine::Poller& poller) : plan_(plan), poller_(poller) {}

  // Takes a list of the hosts that were ever added. Returns whether any is news.
  bool learn(const Json& added);
  std::vector<Host> hosts();
  // To be called often. Passes on the machine's outcome once it has ended.
  Sign follow(MachineId machine, Time now, const std::function<void(const Json& outcome)>& ended);
  // Of those that are being followed.
  void stop();
  std::vector<MachineId> machines();
  // Gives each of their agents the order for that signal, as soon as its machine answers.
  void pass_on(int signal, const std::string& type, Json order);
  void tick(Time now);

 private:
  struct Delivery {
    Json order;
    std::optional<Survey> call;
    Time called_at{};
  };

  struct Other {
    Host host;
    std::optional<Survey> survey;
    Time call_at{};
    Sign sign = Sign::kRuns;
    std::map<int, Delivery> deliveries;  // the latest for each signal
  };

  const Plan& plan_;
  engine::Poller& poller_;
  std::map<MachineId, Other> others_;
};

}  // namespace tidelock::launch
