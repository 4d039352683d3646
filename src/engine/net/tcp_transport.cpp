#include "engine/net/tcp_transport.hpp"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "engine/net/connector.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kMostPieces = 16;
constexpr unsigned kFullCallsPerLook = 8;
// A slower link waits for its network or its ranks, and would not notice 3 µs less for each frame.
constexpr std::uint32_t kBusyFramesPerTick = 24;

}  // namespace

TcpTransport::TcpTransport(const Directory& directory, FrameDatagrams datagrams,
                           std::function<void(LinkId)> needs_care)
    : links_per_peer_(protocol::data::Links::most_per_peer(directory)),
      needs_care_(std::move(needs_care)),
      datagrams_(std::move(datagrams)),
      table_(directory.machines() * links_per_peer_) {
  while (sets_.size() < datagrams_.sets()) {
    sets_.emplace_back(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  }
}

TcpTransport::~TcpTransport() = default;

TcpTransport::Connection& TcpTransport::connection(LinkId link) {
  if (Connection* found = find(link)) return *found;
  const std::lock_guard lock(table_mutex_);
  if (find(link) == nullptr) {
    connections_.push_back(std::make_unique<Connection>());
    connections_.back()->id = link;
    table_[link.peer * links_per_peer_ + link.link_index] = connections_.back().get();
  }
  return *find(link);
}

// Edge-triggered, so that each arrival goes to one thread. Watching again repeats the event.
void TcpTransport::watch(Connection& connection, int operation) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET | (connection.blocked ? EPOLLOUT : 0U),
                    .data = {.ptr = &connection}};
  const Fd& set = sets_[connection.id.link_index % sets_.size()];
  checked(epoll_ctl(set.get(), operation, connection.socket.get(), &event), "epoll_ctl");
}

void TcpTransport::end(Connection& connection, State state) {
  if (connection.state != State::kOpen) return;
  connection.state = state;
  needs_care_(connection.id);
}

// Returns how many bytes the socket took.
std::size_t TcpTransport::write(Connection& connection, std::span<const Bytes> pieces) {
  std::array<iovec, kMostPieces> vectors;
  std::size_t total = 0;
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    vectors[i] = {const_cast<std::byte*>(pieces[i].data()), pieces[i].size()};
    total += pieces[i].size();
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = pieces.size()};
  const int socket = connection.socket.get();
  const ssize_t count = pieces.size() == 1 ? ::send(socket, pieces[0].data(), total, MSG_NOSIGNAL)
                                           : sendmsg(socket, &message, MSG_NOSIGNAL);
  if (count == static_cast<ssize_t>(total)) return total;
  if (count >= 0 || errno == EAGAIN) {
    connection.blocked = true;
    watch(connection, EPOLL_CTL_MOD);
  } else if (errno != EPIPE) {  // which means an orderly close that read() has yet to see
    // This call has used up the error, so read() would mistake the reset for an orderly close.
    end(connection, State::kBroken);
  }
  return static_cast<std::size_t>(std::max<ssize_t>(count, 0));
}

std::size_t TcpTransport::send(LinkId link, std::span<const Bytes> frames) {
  Connection& to = connection(link);
  const std::lock_guard lock(to.writing);
  if (to.state == State::kNone && !std::exchange(to.complained, true)) needs_care_(link);
  if (to.state != State::kOpen || to.blocked || !to.remainder.empty()) return 0;
  frames = frames.first(std::min(frames.size(), kMostPieces));
  std::size_t taken = 0;
  for (std::size_t bytes = write(to, frames); bytes > 0; ++taken) {
    const Bytes frame = frames[taken];
    const Bytes rest = frame.subspan(std::min(bytes, frame.size()));
    std::ranges::copy(rest, to.remainder.extend(rest.size()));
    bytes -= frame.size() - rest.size();
  }
  return taken;
}

protocol::DatagramTerms TcpTransport::datagram_terms(std::uint32_t link_index) const {
  return {datagrams_.port(link_index), kBusyFramesPerTick};
}

bool TcpTransport::poll(protocol::DataPath& data, protocol::Turn& turn, std::size_t set, int most) {
  // Datagrams that keep coming must not starve the connections.
  static thread_local unsigned full_calls = 0;
  int served = 0;
  while (served < most && datagrams_.read(data, turn, set)) ++served;
  if (served == most && ++full_calls % kFullCallsPerLook != 0) return true;
  std::array<epoll_event, kMostEvents> events;
  const int count = epoll_wait(sets_[set].get(), events.data(), std::min(most, kMostEvents), 0);
  for (int i = 0; i < count; ++i) {
    serve(data, turn, *static_cast<Connection*>(events[i].data.ptr), events[i].events);
  }
  return served + count > 0;
}

std::optional<std::size_t> TcpTransport::listen(int bell, Time limit) {
  std::vector<pollfd> watched;
  watched.reserve(2 * sets_.size() + 1);
  for (std::size_t set = 0; set < sets_.size(); ++set) {
    watched.push_back({.fd = sets_[set].get(), .events = POLLIN});
    watched.push_back({.fd = datagrams_.fd(set), .events = POLLIN});
  }
  watched.push_back({.fd = bell, .events = POLLIN});
  ::poll(watched.data(), watched.size(), static_cast<int>(limit / 1ms));
  eventfd_t rings = 0;
  if (watched.back().revents != 0) eventfd_read(bell, &rings);
  for (std::size_t set = 0; set < sets_.size(); ++set) {
    if ((watched[2 * set].revents | watched[2 * set + 1].revents) != 0) return set;
  }
  return std::nullopt;
}

void TcpTransport::serve(protocol::DataPath& data, protocol::Turn& turn, Connection& connection,
                         std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    std::unique_lock lock(connection.writing);
    if (connection.state == State::kOpen && std::exchange(connection.blocked, false)) {
      const Buffer waiting = std::exchange(connection.remainder, {});
      const Bytes piece = waiting.view();
      const Bytes rest = piece.subspan(piece.empty() ? 0 : write(connection, {&piece, 1}));
      std::ranges::copy(rest, connection.remainder.extend(rest.size()));
      watch(connection, EPOLL_CTL_MOD);
      lock.unlock();
      data.links().resume(turn, connection.id, false);
    }
  }
  if (events == EPOLLOUT || connection.visits.fetch_add(1) != 0) return;
  const std::lock_guard reading(connection.reading);
  const bool more = read(data, turn, connection) || (events & ~(EPOLLIN | EPOLLOUT)) != 0;
  // One read for each turn, so that the connections share the thread.
  if (connection.visits.exchange(0) == 1 && !more) return;
  const std::lock_guard writing(connection.writing);
  if (connection.state == State::kOpen) watch(connection, EPOLL_CTL_MOD);
}

// Returns whether more may be waiting.
bool TcpTransport::read(protocol::DataPath& data, protocol::Turn& turn, Connection& connection) {
  if (!connection.socket) return false;
  const MutableBytes space = connection.input.space();
  const ssize_t count = recv(connection.socket.get(), space.data(), space.size(), 0);
  if (count < 0 && errno == EAGAIN) return false;
  connection.used = true;
  const auto frames =
      count > 0 ? connection.input.filled(static_cast<std::size_t>(count)) : std::nullopt;
  if (!frames) {
    const std::lock_guard lock(connection.writing);
    end(connection, count == 0 ? State::kClosed : State::kBroken);
    return false;
  }
  connection.is_within_frame.store(connection.input.is_within_frame(), std::memory_order_relaxed);
  if (!frames->empty()) data.input().receive(turn, connection.id, *frames);
  return count == std::ssize(space);
}

void TcpTransport::read_all(protocol::DataPath& data, protocol::Turn& turn, LinkId link) {
  Connection* from = find(link);
  if (from == nullptr) return;
  const std::lock_guard lock(from->reading);
  while (read(data, turn, *from)) {
  }
  // Other machines may keep the socket from running dry. Its buffer holds fewer than this.
  constexpr int kMostWaiting = 1024;
  for (int i = 0; i < kMostWaiting && datagrams_.read(data, turn, link.link_index % sets()); ++i) {
  }
}

void TcpTransport::replace(LinkId link, Fd socket) {
  if (!socket && find(link) == nullptr) return;
  Connection& changed = connection(link);
  const std::lock_guard reading(changed.reading);
  const std::lock_guard writing(changed.writing);
  if (changed.socket) {
    watch(changed, EPOLL_CTL_DEL);
    reset_connection(changed.socket);
  }
  changed.socket = std::move(socket);
  changed.state = changed.socket ? State::kOpen : State::kNone;
  changed.input = {};
  changed.is_within_frame = false;
  changed.remainder = {};
  changed.blocked = changed.complained = false;
  if (changed.socket) watch(changed, EPOLL_CTL_ADD);
}

void TcpTransport::reset_all_on_close(std::optional<MachineId> only_to) {
  const std::lock_guard lock(table_mutex_);
  for (const auto& each : connections_) {
    if (each->socket && only_to.value_or(each->id.peer) == each->id.peer)
      reset_on_close(each->socket);
  }
}

TcpTransport::State TcpTransport::state(LinkId link) {
  Connection* found = find(link);
  if (found == nullptr) return State::kNone;
  const std::lock_guard lock(found->writing);
  return found->state;
}

TcpState TcpTransport::health(LinkId link) { return tcp_state(connection(link).socket); }

void TcpTransport::tick(Time now) {
  if (now - trimmed_at_ < timing::kTrimEvery) return;
  trimmed_at_ = now;
  for (const std::atomic<Connection*>& slot : table_) {
    Connection* each = slot.load();
    if (each == nullptr) continue;
    const std::lock_guard lock(each->reading);
    if (!std::exchange(each->used, false)) each->input.trim();
  }
}

}  // namespace tidelock::engine
