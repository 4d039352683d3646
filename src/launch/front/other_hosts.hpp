// The hosts that have joined a job without its launcher, as by `mpiexec --join`. It passes its
// signals on to them, and when its own hosts have all gone, it asks these how the job ends.
#pragma once

#include <map>

#include "launch/link/survey.hpp"

namespace tidelock::launch {

class OtherHosts {
 public:
  OtherHosts(const Plan& plan, engine::Poller& poller) : plan_(plan), poller_(poller) {}

  // Takes a list of the hosts that were ever added.
  void learn(const Json& added);
  // To be called often. Passes on the outcome of each that has ended. Returns whether any still
  // runs.
  bool follow(const std::function<void(MachineId, const Json& outcome)>& ended);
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
    Address address;
    std::optional<Survey> survey;
    bool is_over = false;
    std::map<int, Delivery> deliveries;  // the latest for each signal
  };

  const Plan& plan_;
  engine::Poller& poller_;
  std::map<MachineId, Other> others_;
};

}  // namespace tidelock::launch
