// Dialling, reading and writing.
#include "simulator/connections.hpp"

#include "simulator/world.hpp"

namespace tidelock::simulator {

using protocol::Dialer;

void Connections::write(MachineId id) {
  Peer& peer = peers_[id];
  peer.wanted = true;
  if (!peer.stream) return dial_if_due(id);
  protocol::Outbound& out = node_.machine().link(id)->out;
  for (std::array<Bytes, 1> piece; out.unsent(piece) > 0;) {
    // Frames are split now and then, so that a connection can break inside one.
    const std::size_t size = piece[0].size();
    const std::size_t count = world_.random.chance(0.1) ? 1 + world_.random.below(size) : size;
    peer.stream->send(piece[0].first(count));
    out.sent(count);
  }
}

void Connections::dial_if_due(MachineId id) {
  Peer& peer = peers_[id];
  const protocol::Link* link = node_.machine().link(id);
  if (link == nullptr) return;
  const Time now = node_.machine().now().running;
  const bool is_live = node_.state_of(id) == protocol::MachineState::kLive;
  const auto stream = !peer.stream                    ? Dialer::Stream::kNone
                      : peer.stream->is_backing_off() ? Dialer::Stream::kLosing
                                                      : Dialer::Stream::kOpen;
  if (const auto due = peer.dialer.dial_if_due(*link, stream, is_live, now)) {
    world_.scheduler.trace("m{} dials m{}, generation {}", node_.id, id, due->generation);
    dial(id, false, *due);
  }
}

void Connections::tick() {
  const protocol::Membership& membership = node_.machine().membership();
  for (const auto& [id, peer] : peers_) {
    if (peer.wanted) dial_if_due(id);
  }
  const Time now = node_.machine().now().running;
  if (now - lifelines_checked_at_ < Dialer::kRedialEvery) return;
  if (is_final(membership.state(node_.id))) return;
  lifelines_checked_at_ = now;
  for (const MachineId id : membership.lifelines()) {
    if (!peers_[id].lifelines[1]) dial(id, true, {});
  }
}

// Runs `task` in the engine of `to`, once a packet has got there.
void Connections::hop(MachineId from, MachineId to, Time backoff, Time deadline,
                      const Scheduler::Task& task) {
  if (world_.scheduler.now() > deadline || world_.nodes[from].is_gone()) return;
  if (const auto delay = world_.network.transit(from, to, true)) {
    world_.scheduler.after(*delay, [=, this] { world_.nodes[to].run(task); });
  } else {
    world_.scheduler.after(backoff, [=, this] { hop(from, to, 2 * backoff, deadline, task); });
  }
}

void Connections::dial(MachineId id, bool lifeline, const Dialer::Dial& dial) {
  const Time now = world_.scheduler.now();
  const Hello hello{node_.id, id, lifeline, dial.generation, now + Dialer::kHandshakeLimit};
  const Time answer_by = now + dial.patience;
  hop(node_.id, id, 1s, answer_by, [=, this] {
    hop(id, node_.id, 1s, answer_by, [=, this] {
      if (world_.scheduler.now() <= answer_by) connect(hello);
    });
  });
}

// The dialler has its connection one hop before the other end does.
void Connections::connect(const Hello& hello) {
  Connections& other = world_.nodes[hello.to].connections();
  if (world_.nodes[hello.to].is_gone()) return;
  const auto ours = std::make_shared<Socket>(hello.from, world_.network, world_.scheduler);
  const auto theirs = std::make_shared<Socket>(hello.to, world_.network, world_.scheduler);
  Socket::join(ours, theirs);
  sockets_.push_back(ours);
  other.sockets_.push_back(theirs);
  established(ours, hello);
  hop(hello.from, hello.to, 200ms, hello.deadline,
      [=, &other] { other.established(theirs, hello); });
  world_.scheduler.at(hello.deadline + 1s, [theirs, &other] {
    other.node_.run([theirs] {
      if (!theirs->on_readable) theirs->reset();
    });
  });
}

void Connections::established(const SocketPtr& socket, const Hello& hello) {
  const bool ours = hello.from == node_.id;
  const MachineId id = ours ? hello.to : hello.from;
  const protocol::Membership& membership = node_.machine().membership();
  Peer& peer = peers_[id];
  if (is_final(membership.state(id)) || is_final(membership.state(node_.id)))
    return socket->reset();
  if (!socket->is_open() && socket->received.empty()) return;  // its handshake ran out of time
  const Time now = node_.machine().now().running;
  if (!hello.lifeline && !peer.dialer.adopt(hello.generation, hello.from, bool(peer.stream), now)) {
    return socket->reset();
  }
  SocketPtr& slot = hello.lifeline ? peer.lifelines[ours ? 1 : 0] : peer.stream;
  disconnect(slot);
  slot = socket;
  socket->on_readable = [this, id, &slot] { node_.run([this, id, &slot] { read(id, slot); }); };
  if (!hello.lifeline) {
    world_.scheduler.trace("m{} adopts generation {} from m{} for m{}", node_.id, hello.generation,
                           hello.from, id);
    node_.machine().link(id)->restart();
    write(id);
  }
  read(id, slot);
}

void Connections::read(MachineId id, SocketPtr& socket) {
  using Kind = Socket::Segment::Kind;
  protocol::Machine& machine = node_.machine();
  while (socket && !socket->received.empty()) {
    const Socket::Segment segment = std::move(socket->received.front());
    socket->received.pop_front();
    if (segment.kind != Kind::kData) {
      disconnect(socket);
      if (segment.kind == Kind::kReset) return;
      read(id, peers_[id].stream);  // its last words
      return machine.crash_confirmed(id);
    }
    for (Bytes rest = segment.bytes; !rest.empty() && socket;) {
      const MutableBytes space = machine.link(id)->in.space();
      const std::size_t count = std::min(space.size(), rest.size());
      std::ranges::copy(rest.first(count), space.begin());
      rest = rest.subspan(count);
      require(machine.received(id, count), "m{} cannot read the stream from m{}", node_.id, id);
    }
  }
}

void Connections::drop(MachineId machine) {
  for (auto& [id, peer] : peers_) {
    if (id != machine && machine != node_.id) continue;
    disconnect(peer.stream);
    for (SocketPtr& lifeline : peer.lifelines) disconnect(lifeline);
  }
  lifelines_checked_at_ = protocol::kLongAgo;
}

void Connections::abandon_handshakes() {
  for (const SocketPtr& socket : std::vector(sockets_)) {
    if (socket->is_open() && !socket->on_readable) socket->reset();
  }
}

void Connections::each_socket(void (Socket::*action)()) {
  for (const SocketPtr& socket : std::vector(sockets_)) (*socket.*action)();
}

void Connections::disconnect(SocketPtr& socket) {
  if (socket) std::exchange(socket, nullptr)->reset();
}

}  // namespace tidelock::simulator
