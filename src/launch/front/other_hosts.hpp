// The hosts that have joined a job without its launcher, as by `mpiexec --join`. When the
// launcher's own have all gone, it asks these how the job ends.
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

 private:
  struct Other {
    Address address;
    std::optional<Survey> survey;
    bool is_over = false;
  };

  const Plan& plan_;
  engine::Poller& poller_;
  std::map<MachineId, Other> others_;
};

}  // namespace tidelock::launch
