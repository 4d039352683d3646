// A simulated engine's streams and lifelines: what engine/net/streams.cpp does with real sockets.
#pragma once

#include <map>
#include <set>

#include "protocol/link/dialer.hpp"
#include "protocol/link/reassembly.hpp"
#include "protocol/machine.hpp"
#include "simulator/socket.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

using protocol::LinkId;

class Connections final : public protocol::Transport {
 public:
  Connections(Simulation& simulation, Node& node) : simulation_(simulation), node_(node) {}

  std::size_t send(LinkId id, std::span<const Bytes> frames) override;
  protocol::DatagramTerms datagram_terms(std::uint32_t link_index) const override;
  bool send_datagram(LinkId id, std::uint16_t port, Bytes frame) override;
  void tick();
  void drop(MachineId machine);  // all of them, if it is this one
  void abandon_handshakes();
  void abandon_dials(MachineId peer);
  void renew_lifelines();
  void set_aside(MachineId peer, const std::optional<protocol::LifelineWord>& word);
  void fence(std::uint32_t view);
  void seated_again(MachineId peer);
  bool has_had_stream_with(MachineId machine) const { return partners_.contains(machine); }
  // Applies `action` to each socket that this machine has open.
  void each_socket(void (Socket::*action)());

 private:
  using SocketPtr = std::shared_ptr<Socket>;

  struct Hello {
    MachineId dialler;
    std::uint32_t link_index;
    std::uint64_t dial_number;
  };

  struct Dial {
    LinkId link;
    Hello hello;
    Time started;
    bool is_answered = false;  // by the peer's kernel
    bool is_over = false;
    SocketPtr socket;
  };
  using DialPtr = std::shared_ptr<Dial>;

  struct Stream {
    SocketPtr socket;
    protocol::Dialer dialer;
    protocol::Reassembly input;
  };

  void dial_if_due(LinkId id);
  void dial(LinkId link, std::uint64_t dial_number);
  void knock(const DialPtr& dial, Time backoff);
  void greet(const DialPtr& dial);
  void answer(const SocketPtr& socket, const Hello& hello);
  void take_answer(const DialPtr& dial);
  void abandon(DialPtr dial);
  void established(const SocketPtr& socket, MachineId id, const Hello& hello);
  void tell(MachineId peer, const std::optional<protocol::LifelineWord>& word);
  void renew_eager(MachineId peer);
  void read(LinkId id, SocketPtr& socket);
  static void disconnect(SocketPtr& socket);

  Simulation& simulation_;
  Node& node_;
  std::map<LinkId, Stream> streams_;
  std::map<LinkId, std::vector<DialPtr>> dials_;             // oldest first
  std::map<MachineId, std::array<SocketPtr, 2>> lifelines_;  // theirs and ours
  std::vector<SocketPtr> sockets_;                           // every one that this machine has had
  std::set<MachineId> partners_;
  std::uint32_t fence_ = 0;
  Time tried_at_ = protocol::kLongAgo;
  Time lifelines_checked_at_ = protocol::kLongAgo;
};

}  // namespace tidelock::simulator
