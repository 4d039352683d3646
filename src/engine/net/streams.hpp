// Gives each of the machine's links a TCP connection, opened at first use and replaced when it
// breaks or stalls. Also keeps the lifelines. It runs on the control plane's thread.
#pragma once

#include <map>

#include "engine/net/connector.hpp"
#include "engine/net/tcp_transport.hpp"
#include "protocol/link/dialer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::engine {

class Streams {
 public:
  Streams(Poller& poller, Fd listener, const Directory& directory, MachineId self, const Key& key,
          protocol::Machine& machine, TcpTransport& transport, std::function<void(Fd)> admin);

  ~Streams();

  // The link has no connection, or the one that it had has ended.
  void care_for(LinkId link);
  // Ends all connections to a machine that has failed or is cut off, or to every machine if it is
  // this one.
  void drop(MachineId machine);
  // No connection that is open now will prove this machine's crash: see Membership::welcome().
  void renew_lifelines();
  // As in Machine::Host.
  void set_aside(MachineId id, const std::optional<protocol::LifelineWord>& word);
  void seated_again(MachineId id);
  void fence(std::uint32_t view);
  void tick();

  // What was seen of a link to that machine, if one has been stuck for longer than a silence takes
  // to notice.
  std::optional<std::string> describe_stall(MachineId machine);

  // Whether another machine would hear from the kernel if this one crashed.
  bool has_had_lifeline() const { return has_had_lifeline_; }

 private:
  void established(Fd socket, MachineId id, const Hello& hello);
  void adopt_stream(LinkId link, Fd socket, const Hello& hello);
  void adopt_lifeline(MachineId id, Fd socket, const Hello& hello);
  void dial_if_due(LinkId link, protocol::Dialer& dialer);
  bool shows_crash(LinkId link, TcpTransport::State state) const;
  bool close_is_proof(const Hello& hello) const;
  void dial_lifelines(Time now);
  void tell(MachineId id, const std::optional<protocol::LifelineWord>& word);
  void renew_eager(MachineId id);
  ssize_t read_word(MachineId id, const Fd& lifeline);
  void crash_confirmed(MachineId id);
  void disconnect(Fd& lifeline);

  Poller& poller_;
  const Directory& directory_;
  MachineId self_;
  std::uint32_t links_per_peer_;
  protocol::Machine& machine_;
  TcpTransport& transport_;
  Connector connector_;
  std::map<LinkId, protocol::Dialer> dialers_;
  std::map<LinkId, Hello> hellos_;  // of each link's latest connection
  Time tried_at_ = protocol::kLongAgo;
  std::map<MachineId, std::array<Fd, 2>> lifelines_;  // theirs, and ours
  Time lifelines_checked_at_ = protocol::kLongAgo;
  bool has_had_lifeline_ = false;
};

}  // namespace tidelock::engine
