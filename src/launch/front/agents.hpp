// The launcher's agents: how they are started, and its link to each.
#pragma once

#include <list>
#include <set>

#include "launch/link/channel.hpp"
#include "launch/link/pulse.hpp"
#include "launch/link/remote_start.hpp"

namespace tidelock::launch {

class Agents {
 public:
  struct Entry {
    MachineId machine = 0;
    std::unique_ptr<Channel> channel;  // empty until it has called
    Time last_heard{};
    std::uint64_t shown = 0;  // of its messages of output and events
    std::uint64_t acknowledged = 0;
    bool ready = false;
    bool stopped = false;
    bool ended = false;
  };

  struct Handlers {
    std::function<void(Entry&, const std::string& type, const Json& message)> message;
    std::function<void(Entry&)> lost;
    RemoteStarter::Failure start_failed;
  };

  // Forks, so this process must not have started a thread.
  Agents(Plan& plan, engine::Poller& poller, const RunningClock& clock, Handlers handlers);

  std::map<MachineId, Entry>& entries() { return entries_; }
  static void send(Entry& agent, std::string_view type, Json message = Json::object());
  void broadcast(std::string_view type, const Json& message = Json::object());
  bool silent(const Entry& agent) const;

  void stop_listening();
  // In case they were stopped along with the whole job, which now has to end.
  void wake_agents() const;
  // Output is acknowledged only if there is room for more.
  void tick(bool has_room);
  void reap();
  // Waits a moment for local agents, ssh and srun to exit. If `by_force`, then ends them.
  void dismiss(bool by_force);

 private:
  struct Caller {
    std::unique_ptr<Channel> channel;
    Entry* agent = nullptr;
  };

  void fork_agent(Entry& agent);
  void accept_caller();
  void on_caller_message(Caller& caller, const std::string& type, const Json& message);
  void on_message(Entry& agent, const std::string& type, const Json& message);
  void wait_for_children(Time limit);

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
