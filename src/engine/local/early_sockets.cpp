#include "engine/local/early_sockets.hpp"

#include <sys/syscall.h>

#include "engine/net/proof.hpp"

namespace tidelock::engine {
namespace {

// Other machines may keep a socket from running dry. Its buffer holds fewer than this.
constexpr int kMostWaiting = 1024;

Fd take_socket(pid_t rank, const wire::EarlySocket& shown) {
  const Fd process(static_cast<int>(syscall(SYS_pidfd_open, rank, 0)));
  Fd socket(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), shown.descriptor, 0)));
  if (socket && local_address(socket.get()).port != shown.port) socket.reset();
  return socket;
}

}  // namespace

EarlySockets::EarlySockets(wire::EarlyTerms& terms, const Key& session_key, const Ip& bound_ip,
                           const Ip& own_ip)
    : terms_(terms) {
  const Key key = keyed_hash(session_key, std::as_bytes(std::span(std::string_view("early"))));
  std::memcpy(terms.key.data(), key.data(), sizeof terms.key);
  terms.bound_ip = bound_ip;
  terms.own_ip = own_ip;
}

void EarlySockets::tick(const Ports& ports) {
  std::erase_if(sockets_, [&](const auto& each) {
    const RankPort* port = ports.find(each.first);
    return port == nullptr || port->is_closed();
  });
  for (const Ports::Slot& slot : ports.slots()) {
    RankPort* port = slot.port;
    if (port == nullptr || port->is_closed() || port->pid == 0) continue;
    wire::EarlySocket& shown = port->early_socket();
    if (shown.port == 0 || sockets_.contains(port->rank())) continue;
    const Fd& socket = sockets_[port->rank()] = take_socket(port->pid, shown);
    shown.is_shared = socket ? 1 : 0;
  }
}

void EarlySockets::part_from(MachineId machine, protocol::DataPath& data) {
  if (machine >= wire::EarlyTerms::kMachines || terms_.has_parted[machine]) return;
  protocol::Turn turn;
  for (const auto& [rank, socket] : sockets_) {
    for (int i = 0; i < kMostWaiting; ++i) {
      wire::EarlyDatagram datagram;
      const ssize_t size = recv(socket.get(), datagram.data(), datagram.size(), MSG_DONTWAIT);
      if (size < 0) break;
      const wire::Header header{static_cast<std::uint32_t>(size), wire::Kind::kEarlyDatagram, rank,
                                rank};
      std::copy_n(datagram.data(), size, data.ranks().deliver(turn, header));
    }
  }
  terms_.has_parted[machine] = true;
  for (const auto& [rank, socket] : sockets_) {
    data.router().tell(turn, rank, wire::EarlyParting{machine});
  }
  data.publish(turn);
}

}  // namespace tidelock::engine
