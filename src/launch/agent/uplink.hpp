// An agent's link to the launcher, which it dials again whenever it breaks. Output is numbered and
// kept until the launcher has acknowledged it, and is written on this host instead whenever the
// launcher is gone, or nothing has got through to it for a while. A launcher on this host may hold
// earlier output for the same streams, so while that is only stopped, output waits in a backlog.
#pragma once

#include <deque>

#include "launch/agent/backlog.hpp"
#include "launch/link/channel.hpp"
#include "launch/link/pulse.hpp"
#include "launch/watch/transcript.hpp"

namespace tidelock::launch {

class Uplink {
 public:
  struct Handlers {
    std::function<void(const std::string& type, const Json& message)> message;
    // What send() was given since the break, or just before it, has been lost.
    std::function<void()> reconnected;
    std::function<void(const std::string& why)> launcher_gone;
  };

  Uplink(const Plan& plan, MachineId self, engine::Poller& poller, const RunningClock& clock,
         Fd socket, Handlers handlers);

  // Sets room aside for all that so many ranks can have printed, and nobody has yet written.
  void reserve_spool(std::size_t ranks);
  // Nothing is left to the launcher to write.
  bool writes_all_here() const { return spooling_ && unacknowledged_.empty(); }

  void send(std::string_view type, Json message = Json::object());
  // For "output" and "events".
  void publish(const std::string& type, Json message);
  // How much has been published, and how much of that has been written there or here.
  std::uint64_t taken() const { return taken_; }
  std::uint64_t written() const;
  // Writes a line on this host.
  void say_here(std::string_view line) { own_transcript().console().say(line); }
  // A launcher that has suspended the job is stopped too, and will take up its output in order.
  void expect_silence(bool expected);
  bool has_room();
  // Whether output has yet to be sent, or written on this host.
  bool has_backlog();
  // An errno once output that was to be written on this host has been lost, or 0.
  int spool_error() {
    return transcript_ ? transcript_->console().spool_error() : earlier_spool_error_;
  }
  void tick();

  bool attended() const { return !spooling_; }
  bool launcher_gone() const { return gone_; }
  // A launcher on this host is worth waiting for however long it is silent: it is only stopped.
  bool may_answer() const { return attended() || launcher_stopped(); }
  bool is_on_hold() const { return channel_->is_on_hold(); }
  bool is_cut() const { return !is_local() && !channel_->host_answers(); }
  bool is_refused() const { return refused_since_ && !is_on_hold(); }
  // Writes here what the launcher has not acknowledged, and the outcome if this machine tells it.
  void conclude_alone(const Json& outcome);

 private:
  struct Published {
    std::uint64_t number;
    std::string type;
    Json message;
    std::size_t bytes;
    std::uint64_t place;  // among all that were taken
  };

  void connect(Fd socket);
  void redial();
  void on_message(const std::string& type, const Json& message);
  void on_beat(const Json& beat);
  void on_break(const std::string& why, int error);
  std::uint64_t next_number();
  bool is_local() const { return host_.local; }
  bool launcher_stopped() const { return spooling_ && is_local() && !gone_; }
  bool can_deliver();
  void deliver(const std::string& type, Json message);
  bool nothing_gets_through() const;
  void write_unacknowledged();
  void write_here(std::uint64_t place, const std::string& type, const Json& message);
  void pass_on_totals(const Json& record);
  Transcript& own_transcript();
  Transcript& open_transcript();  // the same, for what writes no line

  const Plan& plan_;
  MachineId self_;  // as the launcher counts
  const Host host_;
  engine::Poller& poller_;
  const RunningClock& clock_;
  Handlers handlers_;
  Spool spool_;
  std::optional<Channel> channel_;
  std::deque<Published> unacknowledged_;
  Backlog backlog_;
  std::size_t unacknowledged_bytes_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t delivered_ = 0;  // of those
  // The places of those that wait for this host's writer, and where each ends in its bytes.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> unwritten_;
  std::uint64_t published_ = 0;
  std::uint64_t received_ = 0;  // by the launcher, whose reader may have yet to take it
  std::optional<std::uint64_t> probe_;
  pid_t parent_ = getppid();
  Time last_heard_{};
  Time last_progress_{};
  Time next_beat_{};
  Time dialled_at_{};
  Time last_connected_{};
  std::optional<Time> refused_since_;
  bool was_heard_ = false;  // the launcher has answered a call
  bool job_started_ = false;
  bool silence_expected_ = false;
  bool broken_ = false;  // until the launcher has answered a new connection
  bool gone_ = false;
  bool spooling_ = false;
  bool probe_lost_ = false;
  bool has_spooled_ = false;
  int earlier_spool_error_ = 0;
  std::optional<Transcript> transcript_;
};

}  // namespace tidelock::launch
