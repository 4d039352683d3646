// A simulated engine's streams and lifelines: what engine/net/streams.cpp does with real sockets.
#pragma once

#include <map>

#include "protocol/link/dialer.hpp"
#include "protocol/machine.hpp"
#include "simulator/socket.hpp"

namespace tidelock::simulator {

class Node;
class World;

class Connections {
 public:
  Connections(World& world, Node& node) : world_(world), node_(node) {}

  void write(MachineId id);
  void tick();
  void drop(MachineId machine);  // all of them, if it is this one
  void abandon_handshakes();
  // Applies `action` to each socket that this machine has open.
  void each_socket(void (Socket::*action)());

 private:
  using SocketPtr = std::shared_ptr<Socket>;

  struct Hello {
    MachineId from;
    MachineId to;
    bool lifeline;
    std::uint64_t generation;
    Time deadline;
  };

  struct Peer {
    SocketPtr stream;
    std::array<SocketPtr, 2> lifelines;  // theirs and ours
    protocol::Dialer dialer;
    bool wanted = false;  // has had something to write
  };

  void dial_if_due(MachineId id);
  void dial(MachineId id, bool lifeline, const protocol::Dialer::Dial& dial);
  void hop(MachineId from, MachineId to, Time backoff, Time deadline, const Scheduler::Task& task);
  void connect(const Hello& hello);
  void established(const SocketPtr& socket, const Hello& hello);
  void read(MachineId id, SocketPtr& socket);
  static void disconnect(SocketPtr& socket);

  World& world_;
  Node& node_;
  std::map<MachineId, Peer> peers_;
  std::vector<SocketPtr> sockets_;  // every one that this machine has had
  Time lifelines_checked_at_ = protocol::kLongAgo;
};

}  // namespace tidelock::simulator
