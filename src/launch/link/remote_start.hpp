// Starts agents on other hosts: over ssh as a tree, or with one srun. Each gets the plan, which
// holds the key, on its standard input, and then calls the launcher directly.
#pragma once

#include <list>

#include "engine/poller.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

inline constexpr std::string_view kAgentOption = "--agent";

class RemoteStarter {
 public:
  using Failure = std::function<void(const std::string& reason)>;

  // Starts the children of `parent` in the tree, whose root is the launcher. `on_exit` hears of
  // each ssh or srun that fails, which matters only until the job has started.
  RemoteStarter(const Plan& plan, std::optional<MachineId> parent, engine::Poller& poller,
                Failure on_exit);

  void child_changed(pid_t pid, int wait_status);
  bool any_running() const;
  // Ends the commands. That ends no agent under ssh, and every agent under srun.
  void terminate();

 private:
  struct Command {
    std::string what;
    pid_t pid = 0;
    Fd errors;
    std::string said;
  };

  void start(const Strings& command, std::string what, const std::string& invitation);
  bool listen_to(Command& command);

  engine::Poller& poller_;
  Failure on_exit_;
  std::list<Command> commands_;
};

// The agent's side. `which` follows kAgentOption. Throws UserError.
std::pair<Plan, MachineId> read_invitation(const std::string& which);

}  // namespace tidelock::launch
