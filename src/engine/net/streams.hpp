// Carries each of the machine's links on one TCP connection, opened at first use and replaced when
// it breaks or stalls. Also keeps the lifelines.
#pragma once

#include "engine/net/connector.hpp"
#include "protocol/link/dialer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::engine {

class Streams {
 public:
  Streams(Poller& poller, Fd listener, const Job& job, MachineId self, const Key& key,
          protocol::Machine& machine, std::function<void(Fd)> admin);

  ~Streams();

  // Writes what the peer's link has ready, or dials.
  void write(MachineId peer);
  // Ends all connections to a failed machine, or to every machine if it is this one.
  void drop(MachineId machine);
  void tick();

  // Whether another machine would hear from the kernel if this one crashed.
  bool has_had_lifeline() const { return has_had_lifeline_; }
  // Whether any stream has brought bytes since the last call.
  bool take_activity() { return std::exchange(active_, false); }

 private:
  struct Peer {
    Fd stream;
    protocol::Dialer dialer;
    bool blocked = false;  // waits for room in the socket
    bool wanted = false;
    std::array<Fd, 2> lifelines;  // theirs, and ours
  };

  void established(Fd socket, const Hello& hello);
  void adopt_stream(MachineId id, Fd socket, const Hello& hello);
  void adopt_lifeline(MachineId id, Fd socket, bool ours);
  void read(MachineId id);
  void dial_if_due(MachineId id);
  void disconnect(Fd& socket);

  Poller& poller_;
  MachineId self_;
  protocol::Machine& machine_;
  Connector connector_;
  std::vector<Peer> peers_;
  std::vector<MachineId> wanted_;  // peers that have had something to write
  Time lifelines_checked_at_ = protocol::kLongAgo;
  bool has_had_lifeline_ = false;
  bool active_ = false;
};

}  // namespace tidelock::engine
