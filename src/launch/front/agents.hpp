// The launcher's agents: how they are started, and its link to each.
#pragma once

#include <list>
#include <set>

#include "launch/link/channel.hpp"
#include "launch/link/output_state.hpp"
#include "launch/link/pulse.hpp"
#include "launch/link/remote_start.hpp"

namespace tidelock::launch {

class Agents {
 public:
  struct Entry {
    MachineId machine = 0;             // its place in the plan
    std::unique_ptr<Channel> channel;  // empty until it has called
    Time last_heard{};
    std::uint64_t received = 0;  // the number of its latest message of output or events
    std::uint64_t acknowledged = 0;
    // For each message in between, its number and where it ends in all that is to be written.
    std::list<std::pair<std::uint64_t, std::uint64_t>> unwritten;
    bool awaits_release = false;
    bool hung_up = false;
    bool spool_told = false;
    bool loss_told = false;
    OutputState output = OutputState::kOpen;
    bool finalized = false;  // its last rank to end had
    bool ready = false;
    bool joining = false;  // it was added to the running job, and is no member yet
    bool stopped = false;
    bool suspended = false;  // it has confirmed the latest Ctrl-Z
    bool following = false;  // another launcher has suspended it
    bool ended = false;
  };

  struct Handlers {
    std::function<void(Entry&, const std::string& type, const Json& message)> message;
    std::function<void(Entry&)> lost;
    // Its ssh or srun has failed, which may be long after the start.
    std::function<void(Entry&, const std::string& reason)> command_failed;
  };

  enum class Start : std::uint8_t { kAll, kNone };  // of the plan's hosts

  // Forks until every agent has called, so no thread may be started before that.
  Agents(Plan& plan, engine::Poller& poller, const RunningClock& clock, Handlers handlers,
         Start start = Start::kAll);

  std::map<MachineId, Entry>& entries() { return entries_; }
  // Adds the host to the plan, and starts its agent. Throws UserError or std::system_error.
  Entry& add(const Host& host);
  static void send(Entry& agent, std::string_view type, Json message = Json::object());
  void broadcast(std::string_view type, const Json& message = Json::object());
  bool silent(const Entry& agent) const;

  bool srun_has_ended() const {
    return plan_.remote.by_srun && starter_ && starter_->running() == 0;
  }

  // Calls off the logins that have not begun.
  void start_no_more();
  // In case they were stopped along with the whole job, which now has to end.
  void wake_agents() const;
  // An agent keeps its output until it is `written`, since this process may yet be killed.
  void tick(std::uint64_t written);
  void reap();
  // Waits a moment for local agents, ssh and srun to exit. If `by_force`, then ends them.
  void dismiss(bool by_force);

 private:
  struct Caller {
    std::unique_ptr<Channel> channel;
    Entry* agent = nullptr;
  };

  static void beat(Entry& agent);
  void start_all();
  void fork_agent(Entry& agent);
  void attach(Entry& agent, Fd socket);
  RemoteStarter& starter();
  void accept_caller();
  void on_caller_message(Caller& caller, const std::string& type, const Json& message);
  void on_message(Entry& agent, const std::string& type, const Json& message);
  std::size_t count_children() const;
  void wait_for_children(Time patience);

  Plan& plan_;
  engine::Poller& poller_;
  const RunningClock& clock_;
  Handlers handlers_;
  std::map<MachineId, Entry> entries_;
  std::set<pid_t> local_agents_;
  Fd listener_;
  std::list<Caller> callers_;
  std::optional<RemoteStarter> starter_;
  Time next_beat_{};
};

}  // namespace tidelock::launch
