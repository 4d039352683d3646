// The launcher's agents: how they are started, and its link to each.
#pragma once

#include <list>
#include <set>

#include "launch/link/channel.hpp"
#include "launch/link/pulse.hpp"
#include "launch/link/remote_start.hpp"

namespace tidelock::launch {

class Roster {
 public:
  struct Member {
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
    std::function<void(Member&, const std::string& type, const Json& message)> message;
    std::function<void(Member&)> lost;
    RemoteStarter::Failure start_failed;
  };

  // Forks, so this process must not have started a thread.
  Roster(Plan& plan, engine::Poller& poller, const RunningClock& clock, Handlers handlers);

  std::map<MachineId, Member>& members() { return members_; }
  static void send(Member& member, std::string_view type, Json message = Json::object());
  void broadcast(std::string_view type, const Json& message = Json::object());
  bool silent(const Member& member) const;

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
    Member* member = nullptr;
  };

  void fork_agent(Member& member);
  void accept_caller();
  void on_caller_message(Caller& caller, const std::string& type, const Json& message);
  void on_message(Member& member, const std::string& type, const Json& message);
  void wait_for_children(Time limit);

  Plan& plan_;
  engine::Poller& poller_;
  const RunningClock& clock_;
  Handlers handlers_;
  std::map<MachineId, Member> members_;
  std::set<pid_t> local_agents_;
  Fd listener_;
  std::list<Caller> callers_;
  std::optional<RemoteStarter> starter_;
  Time next_beat_{};
};

}  // namespace tidelock::launch
