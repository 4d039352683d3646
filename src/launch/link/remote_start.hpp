// Starts agents on other hosts: with an ssh or an srun for each. Each gets the plan, which holds
// the key, on its standard input, and then calls the launcher directly. No host starts another,
// since a login may end with the host that it came from.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "engine/poller.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

inline constexpr std::string_view kAgentOption = "--agent";

class RemoteStarter {
 public:
  using Failure = std::function<void(MachineId, const std::string& reason)>;

  // `on_exit` hears of each ssh or srun that fails.
  RemoteStarter(const Plan& plan, engine::Poller& poller, Failure on_exit)
      : plan_(plan), poller_(poller), on_exit_(std::move(on_exit)) {}

  void add(const std::vector<MachineId>& machines);
  // Only so many logins are under way at once.
  void has_called(MachineId machine);
  void start_no_more() { waiting_.clear(); }
  void child_changed(pid_t pid, int wait_status);
  std::size_t running() const;
  // Ending the commands ends no agent under ssh, and every agent under srun.
  void signal_all(int signal);

 private:
  struct Command {
    MachineId machine = 0;
    pid_t pid = 0;
    Fd errors;
    std::string said;
  };

  void start(MachineId machine);
  void log_in();
  bool listen_to(Command& command);

  const Plan& plan_;
  engine::Poller& poller_;
  Failure on_exit_;
  std::string invitation_;
  std::deque<MachineId> waiting_;
  std::set<MachineId> logging_in_;
  std::list<Command> commands_;
};

// Starts an agent on this host, for a launcher that has threads by now and so cannot just fork it.
pid_t start_local_agent(const Plan& plan, MachineId machine, const Fd& socket);
// That agent's side: `number` is the last word of its command.
Fd inherited_socket(const std::string& number);

// The agent's side. `which` follows kAgentOption. Throws UserError.
std::pair<Plan, MachineId> read_invitation(const std::string& which);

}  // namespace tidelock::launch
