#include "engine/net/streams.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

using protocol::Dialer;

Dialer::Stream state_of(const Fd& stream, const protocol::Link& link) {
  if (!stream) return Dialer::Stream::kNone;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (link.stalled_since()) getsockopt(stream.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_retransmits > 0 ? Dialer::Stream::kLosing : Dialer::Stream::kOpen;
}

}  // namespace

Streams::Streams(Poller& poller, Fd listener, const Job& job, MachineId self, const Key& key,
                 protocol::Machine& machine, std::function<void(Fd)> admin)
    : poller_(poller),
      self_(self),
      machine_(machine),
      connector_(poller, std::move(listener), job, self, key,
                 {[this](Fd socket, const Hello& hello) { established(std::move(socket), hello); },
                  std::move(admin)}),
      peers_(job.machines.size()) {}

Streams::~Streams() {
  for (MachineId id = 0; id < peers_.size(); ++id) {
    if (machine_.membership().must_reset_on_leaving(id)) drop(id);
  }
}

void Streams::established(Fd socket, const Hello& hello) {
  const bool ours = hello.from == self_;
  const MachineId id = ours ? hello.to : hello.from;
  const protocol::Membership& membership = machine_.membership();
  if (id >= peers_.size() || is_final(membership.state(id)) || is_final(membership.state(self_))) {
    reset_connection(socket);
  } else if (hello.use == Use::kLifeline) {
    adopt_lifeline(id, std::move(socket), ours);
  } else {
    adopt_stream(id, std::move(socket), hello);
  }
}

void Streams::adopt_stream(MachineId id, Fd socket, const Hello& hello) {
  Peer& peer = peers_[id];
  if (!peer.dialer.adopt(hello.generation, hello.from, bool(peer.stream), machine_.now().running)) {
    return reset_connection(socket);
  }
  disconnect(peer.stream);
  peer.stream = std::move(socket);
  peer.blocked = false;
  poller_.watch(peer.stream.get(), EPOLLIN, [this, id](std::uint32_t events) {
    if ((events & ~EPOLLOUT) != 0) read(id);
    if ((events & EPOLLOUT) != 0 && peers_[id].stream) {
      peers_[id].blocked = false;
      poller_.change(peers_[id].stream.get(), EPOLLIN);
      write(id);
    }
  });
  machine_.link(id)->restart();
  write(id);
}

void Streams::adopt_lifeline(MachineId id, Fd socket, bool ours) {
  Fd& lifeline = peers_[id].lifelines[ours ? 1 : 0];
  disconnect(lifeline);
  lifeline = std::move(socket);
  has_had_lifeline_ = true;
  poller_.watch(lifeline.get(), EPOLLIN, [this, id, &lifeline](std::uint32_t) {
    char byte = 0;
    const ssize_t count = recv(lifeline.get(), &byte, 1, 0);
    if (count < 0 && errno == EAGAIN) return;
    disconnect(lifeline);
    if (count != 0) return;
    if (peers_[id].stream) read(id);  // its last words
    machine_.crash_confirmed(id);
  });
}

void Streams::read(MachineId id) {
  Peer& peer = peers_[id];
  const MutableBytes space = machine_.link(id)->in.space();
  const ssize_t count = recv(peer.stream.get(), space.data(), space.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count > 0) {
    active_ = true;
    machine_.set_clock(read_clock());
    if (machine_.received(id, static_cast<std::size_t>(count))) return;
  }
  disconnect(peer.stream);
  if (count == 0) machine_.crash_confirmed(id);
}

void Streams::write(MachineId id) {
  Peer& peer = peers_[id];
  if (!std::exchange(peer.wanted, true)) wanted_.push_back(id);
  if (!peer.stream) return dial_if_due(id);
  protocol::Outbound& out = machine_.link(id)->out;
  while (!peer.blocked && out.has_unsent()) {
    std::array<Bytes, 16> pieces;
    std::array<iovec, 16> vectors;
    msghdr message{.msg_iov = vectors.data(), .msg_iovlen = out.unsent(pieces)};
    for (std::size_t i = 0; i < message.msg_iovlen; ++i) {
      vectors[i] = {const_cast<std::byte*>(pieces[i].data()), pieces[i].size()};
    }
    const ssize_t count = sendmsg(peer.stream.get(), &message, MSG_NOSIGNAL);
    if (count >= 0) {
      out.sent(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN) {
      peer.blocked = true;
      poller_.change(peer.stream.get(), EPOLLIN | EPOLLOUT);
    } else if (errno == EPIPE) {
      return;  // the peer closed in order first, and read() has yet to see it
    } else {
      // This call has used up the error, so read() would mistake the reset for an orderly close.
      return disconnect(peer.stream);
    }
  }
}

void Streams::dial_if_due(MachineId id) {
  Peer& peer = peers_[id];
  const protocol::Link* link = machine_.link(id);
  if (link == nullptr) return;
  const bool is_live = machine_.membership().state(id) == protocol::MachineState::kLive;
  const auto dial =
      peer.dialer.dial_if_due(*link, state_of(peer.stream, *link), is_live, machine_.now().running);
  if (dial) connector_.dial(id, Use::kStream, *dial);
}

void Streams::tick() {
  const Time now = machine_.now().running;
  connector_.tick(now);
  for (const MachineId id : wanted_) dial_if_due(id);
  if (now - lifelines_checked_at_ < Dialer::kRedialEvery) return;
  lifelines_checked_at_ = now;
  if (is_final(machine_.membership().state(self_))) return;
  for (const MachineId id : machine_.membership().lifelines()) {
    if (!peers_[id].lifelines[1]) connector_.dial(id, Use::kLifeline, {});
  }
}

void Streams::drop(MachineId machine) {
  for (MachineId id = 0; id < peers_.size(); ++id) {
    if (id != machine && machine != self_) continue;
    disconnect(peers_[id].stream);
    for (Fd& lifeline : peers_[id].lifelines) disconnect(lifeline);
  }
  lifelines_checked_at_ = protocol::kLongAgo;
}

void Streams::disconnect(Fd& socket) {
  if (!socket) return;
  poller_.forget(socket.get());
  reset_connection(socket);
}

}  // namespace tidelock::engine
