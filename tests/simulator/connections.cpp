// Dialling, reading and writing.
#include "simulator/connections.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::Dialer;

constexpr std::uint32_t kLifeline = UINT32_MAX;  // in place of a link index
constexpr std::uint32_t kTrial = kLifeline - 1;
constexpr std::uint32_t kCallBack = kTrial - 1;
constexpr std::size_t kPacket = 1448;  // which matters only where a queue may drop part of a burst

std::size_t Connections::send(LinkId id, std::span<const Bytes> frames) {
  const SocketPtr& socket = streams_[id].socket;
  if (!socket) {
    node_.machine().post([=, this] { dial_if_due(id); });
    return 0;
  }
  std::vector<std::byte> burst;
  for (const Bytes frame : frames) burst.insert(burst.end(), frame.begin(), frame.end());
  for (Bytes rest = burst; !rest.empty();) {
    // Bursts are split now and then, so that a connection can break inside a frame.
    const std::size_t size =
        simulation_.plan.bottleneck ? std::min(rest.size(), kPacket) : rest.size();
    const std::size_t count =
        simulation_.random.chance(0.1) ? 1 + simulation_.random.below(size) : size;
    socket->send(rest.first(count));
    rest = rest.subspan(count);
  }
  return frames.size();
}

protocol::DatagramTerms Connections::datagram_terms(std::uint32_t /*link_index*/) const {
  return {.port = simulation_.plan.bypasses, .least_frames_per_tick = 0};
}

bool Connections::send_datagram(LinkId id, std::uint16_t /*port*/, Bytes frame) {
  simulation_.statistics.count("frames sent as datagrams");
  Node& peer = simulation_.nodes[id.peer];
  const auto arrive = [&peer, link = LinkId{node_.id, id.link_index},
                       bytes = std::vector(frame.begin(), frame.end())] {
    peer.machine().data().input().receive_datagram(peer.machine().turn(), link, bytes);
  };
  for (int copies = simulation_.random.chance(0.02) ? 2 : 1; copies > 0; --copies) {
    if (const auto delay = simulation_.network.transit(node_.id, id.peer, false, frame.size())) {
      simulation_.scheduler.after(*delay, [&peer, arrive] { peer.run(arrive); });
    }
  }
  return true;
}

void Connections::dial_if_due(LinkId id) {
  Stream& stream = streams_[id];
  protocol::Machine& machine = node_.machine();
  const bool is_live = machine.state(id.peer) == protocol::MachineState::kLive;
  const auto path = [&] {
    using enum Dialer::Path;
    const auto dials = dials_.find(id);
    const bool greets = dials != dials_.end() && !dials->second.empty() && dials->second[0]->socket;
    const SocketPtr& newest = greets ? dials->second[0]->socket : stream.socket;
    if (!greets && newest && newest->has_backed_off()) return kBackedOff;
    if (!newest || newest->is_backing_off()) return kLosing;
    return greets ? kGreeting : kQuiet;
  };
  machine.data().links().with_link(machine.turn(), id, [&](protocol::Link& link) {
    const protocol::Now now = machine.clock().now();
    if (stream.socket) {
      stream.dialer.watch_traffic(link, machine.path_load(), stream.input.is_within_frame(), now,
                                  [&] { return stream.socket->traffic(); });
    }
    const auto dial_number =
        stream.dialer.dial_if_due(link, bool(stream.socket), is_live, now.running, std::ref(path));
    if (!dial_number) return;
    simulation_.scheduler.trace("m{} dials m{}, generation {}", node_.id, id.peer, *dial_number);
    simulation_.statistics.count("dials");
    if (!simulation_.nodes[id.peer].is_gone())
      simulation_.statistics.count("dials to machines that are up");
    dial(id, *dial_number);
  });
}

void Connections::tick() {
  for (const auto& [id, stream] : streams_) dial_if_due(id);
  const Time now = node_.machine().clock().now().running;
  std::erase_if(dials_, [](const auto& each) { return each.second.empty(); });
  for (const auto& [link, dials] : dials_) {
    const Time limit = link.link_index == kTrial ? timing::kTrialLimit : timing::kHandshakeLimit;
    if (now - dials[0]->started > limit) abandon(dials[0]);
  }
  if (now - tried_at_ >= timing::kProbeEvery) {
    tried_at_ = now;
    for (const MachineId id : node_.machine().witnesses()) {
      if (dials_[{id, kTrial}].empty()) dial({id, kTrial}, 1);
    }
  }
  if (now - lifelines_checked_at_ < timing::kRedialEvery) return;
  if (is_final(node_.state_of(node_.id))) return;
  lifelines_checked_at_ = now;
  for (const MachineId id : node_.lifelines()) {
    if (!lifelines_[id][1]) dial({id, kLifeline}, 0);
  }
}

void Connections::dial(LinkId link, std::uint64_t dial_number) {
  std::vector<DialPtr>& dials = dials_[link];
  if (dials.size() >= Dialer::kMostDials) abandon(dials[1]);
  const Time now = node_.machine().clock().now().running;
  knock(dials.emplace_back(
            std::make_shared<Dial>(Dial{link, {node_.id, link.link_index, dial_number}, now})),
        1s);
}

// The kernels' part, which goes on while either engine is stopped.
void Connections::knock(const DialPtr& dial, Time backoff) {
  if (dial->is_over || dial->is_answered || node_.is_gone()) return;
  const MachineId peer = dial->link.peer;
  simulation_.scheduler.after(backoff, [=, this] { knock(dial, 2 * backoff); });
  if (simulation_.plan.gag.stops(node_.id, peer, simulation_.scheduler.now())) return;
  const auto there = simulation_.network.transit(node_.id, peer, true);
  if (!there) return;
  simulation_.scheduler.after(*there, [=, this] {
    const auto back = simulation_.network.transit(peer, node_.id, true);
    if (!back || simulation_.nodes[peer].is_gone()) return;
    simulation_.scheduler.after(*back, [=, this] {
      if (node_.is_gone()) return;
      simulation_.network.transit(node_.id, peer, true);  // an acknowledgment, or a reset
      if (!std::exchange(dial->is_answered, true)) node_.run([=, this] { greet(dial); });
    });
  });
}

void Connections::greet(const DialPtr& dial) {
  const MachineId peer = dial->link.peer;
  if (dial->is_over) return;
  if (simulation_.nodes[peer].is_gone()) return abandon(dial);
  for (const DialPtr& rival : std::vector(dials_[dial->link])) {
    if (rival != dial) abandon(rival);
  }
  Connections& other = simulation_.nodes[peer].connections();
  dial->socket = sockets_.emplace_back(
      std::make_shared<Socket>(node_.id, simulation_.network, simulation_.scheduler));
  dial->socket->resets_on_close = node_.directory().is_aside(peer);
  Socket* theirs =
      other.sockets_
          .emplace_back(std::make_shared<Socket>(peer, simulation_.network, simulation_.scheduler))
          .get();
  Socket::join(dial->socket, other.sockets_.back());
  theirs->on_readable = [&other, theirs, hello = dial->hello] {
    other.node_.run([&other, theirs, hello] { other.answer(theirs->shared_from_this(), hello); });
  };
  dial->socket->on_readable = [this, weak = std::weak_ptr(dial)] {
    node_.run([this, weak] {
      if (const DialPtr answered = weak.lock()) take_answer(answered);
    });
  };
  dial->socket->greet(node_.directory().machines(), fence_);
}

void Connections::answer(const SocketPtr& socket, const Hello& hello) {
  if (std::exchange(socket->is_established, true)) return;
  if (!socket->is_open() || hello.dialler >= node_.directory().machines()) return socket->reset();
  socket->received.pop_front();
  socket->greet(node_.directory().machines(), fence_);
  established(socket, hello.dialler, hello);
}

void Connections::take_answer(const DialPtr& dial) {
  const SocketPtr socket = dial->socket;
  if (dial->is_over) return;
  // During a pause, a reset that overtook the answer has left nothing to read.
  if (socket->received.empty()) return abandon(dial);
  if (socket->received.front().kind != Socket::Segment::Kind::kData) return abandon(dial);
  socket->received.pop_front();
  socket->is_established = dial->is_over = true;
  std::erase(dials_[dial->link], dial);
  for (const DialPtr& rival : std::vector(dials_[dial->link])) abandon(rival);
  established(socket, dial->link.peer, dial->hello);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's may be the one that is erased
void Connections::abandon(DialPtr dial) {
  dial->is_over = true;
  disconnect(dial->socket);
  std::erase(dials_[dial->link], dial);
}

void Connections::established(const SocketPtr& socket, MachineId id, const Hello& hello) {
  const bool is_stream = hello.link_index != kLifeline;
  if (is_parted(node_.state_of(id)) || is_final(node_.state_of(node_.id))) return socket->reset();
  socket->resets_on_close |= node_.directory().is_aside(id);
  protocol::Machine& machine = node_.machine();
  machine.told(id, {.fence = socket->peer_fence});
  const LinkId link{id, hello.link_index};
  if (hello.link_index == kCallBack) {
    return hello.dialler == node_.id ? socket->reset() : machine.called_back();
  }
  if (hello.link_index == kTrial) {
    if (hello.dialler != node_.id && machine.trial_answered(hello.dial_number))
      dial({id, kCallBack}, 0);
    if (hello.dialler != node_.id) return;  // the dialler resets it
    simulation_.statistics.count("trials passed");
    if (machine.trial_passed(id, hello.dial_number)) dial(link, hello.dial_number + 1);
    return socket->reset();
  }
  if (is_stream) {
    Stream& stream = streams_[link];
    const Time now = machine.clock().now().running;
    if (!stream.dialer.adopt(hello.dial_number, hello.dialler, bool(stream.socket), now)) {
      return socket->reset();
    }
    simulation_.scheduler.trace("m{} adopts generation {} from m{} for m{}", node_.id,
                                hello.dial_number, hello.dialler, id);
    stream.input = {};
    machine.connected(link);
    partners_.insert(id);
  }
  SocketPtr& slot = is_stream ? streams_[link].socket : lifelines_[id][hello.dialler == id ? 0 : 1];
  disconnect(slot);
  slot = socket;
  socket->on_readable = [=, this, &slot] { node_.run([=, this, &slot] { read(link, slot); }); };
  read(link, slot);
}

void Connections::read(LinkId id, SocketPtr& socket) {
  using Kind = Socket::Segment::Kind;
  protocol::Machine& machine = node_.machine();
  while (socket && !socket->received.empty()) {
    const Socket::Segment segment = std::move(socket->received.front());
    socket->received.pop_front();
    if (segment.kind != Kind::kData) {
      const bool knows_less = node_.directory().machines() < socket->peer_knows;
      disconnect(socket);
      if (segment.kind == Kind::kReset || knows_less) return;
      for (SocketPtr& lifeline : lifelines_[id.peer]) read({id.peer, kLifeline}, lifeline);
      for (auto& [link, stream] : streams_) {
        if (link.peer == id.peer) read(link, stream.socket);  // its final records
      }
      return machine.crash_confirmed(id.peer);
    }
    if (id.link_index == kLifeline) {
      Bytes bytes = segment.bytes;
      const auto word = wire::take<protocol::LifelineWord>(bytes).value();
      machine.told(id.peer, word);
      if (word.fence > 0) renew_eager(id.peer);
      continue;
    }
    protocol::Reassembly& input = streams_[id].input;
    for (Bytes rest = segment.bytes; !rest.empty();) {
      const MutableBytes space = input.space();
      const std::size_t count = std::min(space.size(), rest.size());
      std::ranges::copy(rest.first(count), space.begin());
      rest = rest.subspan(count);
      const auto frames = input.filled(count);
      require(frames.has_value(), "m{} cannot read the stream from m{}", node_.id, id.peer);
      if (frames && !frames->empty()) machine.data().input().receive(machine.turn(), id, *frames);
    }
  }
}

void Connections::drop(MachineId machine) {
  for (auto& [id, stream] : streams_) {
    if (id.peer == machine || machine == node_.id) disconnect(stream.socket);
  }
  for (auto& [id, pair] : lifelines_) {
    if (id != machine && machine != node_.id) continue;
    for (SocketPtr& lifeline : pair) disconnect(lifeline);
  }
  lifelines_checked_at_ = protocol::kLongAgo;
}

void Connections::renew_lifelines() {
  for (const SocketPtr& socket : sockets_) socket->resets_on_close = true;
  for (auto& [id, pair] : lifelines_) {
    for (SocketPtr& lifeline : pair) disconnect(lifeline);
  }
  lifelines_checked_at_ = protocol::kLongAgo;
  tick();
}

void Connections::abandon_dials(MachineId peer) {
  for (const auto& [link, dials] : dials_) {
    while (link.peer == peer && !dials.empty()) abandon(dials[0]);
  }
}

void Connections::tell(MachineId peer, const std::optional<protocol::LifelineWord>& word) {
  const std::array<SocketPtr, 2>& pair = lifelines_[peer];
  const std::size_t patient = node_.id < peer ? 0 : 1;
  const SocketPtr& carrier = pair[pair[patient] ? patient : 1 - patient];
  for (const SocketPtr& lifeline : pair) {
    if (!lifeline) continue;
    word&& lifeline == carrier ? lifeline->send(wire::bytes_of(*word))
                               : void(lifeline->resets_on_close = true);
  }
}

void Connections::renew_eager(MachineId peer) {
  const auto& [theirs, ours] = lifelines_[peer];
  if (node_.id < peer && theirs && ours) dial({peer, kLifeline}, 0);
}

void Connections::fence(std::uint32_t view) {
  fence_ = view;
  for (const auto& [link, dials] : dials_) {
    for (const DialPtr& dial : std::vector(dials)) {
      if (!dial->socket) continue;
      link.link_index == kLifeline ? abandon(dial) : void(dial->socket->resets_on_close = true);
    }
  }
  for (const auto& [id, stream] : streams_) {
    if (stream.socket) stream.socket->resets_on_close = true;
  }
  for (const auto& [id, pair] : lifelines_) {
    tell(id, protocol::LifelineWord{.fence = view});
    renew_eager(id);
  }
  lifelines_checked_at_ = protocol::kLongAgo;
}

void Connections::set_aside(MachineId peer, const std::optional<protocol::LifelineWord>& word) {
  abandon_dials(peer);
  tell(peer, word);
  for (auto& [id, stream] : streams_) {
    if (id.peer == peer && stream.socket) stream.socket->resets_on_close = true;
  }
}

void Connections::seated_again(MachineId peer) {
  abandon_dials(peer);
  for (SocketPtr& lifeline : lifelines_[peer]) disconnect(lifeline);
  lifelines_checked_at_ = protocol::kLongAgo;
}

void Connections::abandon_handshakes() {
  for (const SocketPtr& socket : std::vector(sockets_)) {
    if (socket->is_open() && !socket->is_established) socket->reset();
  }
}

void Connections::each_socket(void (Socket::*action)()) {
  for (const SocketPtr& socket : std::vector(sockets_)) (*socket.*action)();
}

void Connections::disconnect(SocketPtr& socket) {
  if (socket) std::exchange(socket, nullptr)->reset();
}

}  // namespace tidelock::simulator
