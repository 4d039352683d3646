// An agent's link to the launcher. Output is kept until the launcher has acknowledged it, and is
// written on this host instead whenever the launcher is gone or silent.
#pragma once

#include <deque>

#include "launch/link/channel.hpp"
#include "launch/link/pulse.hpp"
#include "launch/watch/transcript.hpp"

namespace tidelock::launch {

class Uplink {
 public:
  Uplink(const Plan& plan, MachineId self, engine::Poller& poller, const RunningClock& clock,
         Fd socket, Channel::Handlers handlers);

  void send(std::string_view type, Json message = Json::object());
  // For "output" and "events".
  void publish(const std::string& type, Json message);
  bool has_room();
  void tick();

  bool attended() const { return channel_.is_open() && !silent_; }
  // A launcher on this host is worth waiting for however long it is silent: it is only stopped.
  bool may_answer() const { return attended() || (is_local() && channel_.is_open()); }
  // Writes here what the launcher has not acknowledged, and the outcome if this machine tells it.
  void conclude_alone(const Json& outcome);

 private:
  struct Published {
    std::string type;
    Json message;
    std::size_t bytes;
  };

  void on_message(const std::string& type, const Json& message);
  bool is_local() const { return plan_.hosts[self_].local; }
  bool launcher_is_silent() const;
  void write_unacknowledged();
  Transcript& own_transcript();

  const Plan& plan_;
  MachineId self_;
  const RunningClock& clock_;
  Channel::Handlers handlers_;
  Channel channel_;
  std::deque<Published> unacknowledged_;
  std::size_t unacknowledged_bytes_ = 0;
  std::uint64_t published_ = 0;
  pid_t parent_ = getppid();
  Time last_heard_{};
  Time next_beat_{};
  bool silent_ = false;
  std::optional<Transcript> transcript_;
};

}  // namespace tidelock::launch
