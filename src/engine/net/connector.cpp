#include "engine/net/connector.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <optional>

#include "engine/engine.hpp"

namespace tidelock::engine {
namespace {

using protocol::Dialer;

constexpr std::size_t kSpareAttempts = 128;  // beyond those that the job's own machines need
constexpr int kAcceptsPerTurn = 64;

// A lost packet that hands over a lock stalls its whole queue until TCP sends it again, by default
// after 200 ms or more. Linux has the last two options from 6.15, and Debian's headers lack them.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;
constexpr std::pair<int, int> kTcpOptions[] = {
    {TCP_NODELAY, 1}, {kTcpRtoMinUs, 20'000}, {kTcpRtoMaxMs, 1'000}};

// Edge-triggered, because a message stays in the socket until all of it is there.
constexpr std::uint32_t kHandshakeEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;

template <class Message>
bool send_whole(const Fd& socket, const Message& message) {
  return send(socket.get(), &message, sizeof message, MSG_NOSIGNAL) == sizeof message;
}

// Empty while the message is incomplete; false if the connection has ended.
template <class Message>
std::optional<bool> receive_whole(const Fd& socket, Message& message) {
  const ssize_t waiting = recv(socket.get(), &message, sizeof message, MSG_PEEK);
  if (waiting == 0 || (waiting < 0 && errno != EAGAIN)) return false;
  if (waiting != sizeof message) return std::nullopt;
  return recv(socket.get(), &message, sizeof message, 0) == sizeof message;
}

}  // namespace

void reset_connection(Fd& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  socket.reset();
}

Connector::Connector(Poller& poller, Fd listener, const Job& job, MachineId self, const Key& key,
                     Handlers handlers)
    : poller_(poller),
      listener_(std::move(listener)),
      job_(job),
      self_(self),
      key_(key),
      handlers_(std::move(handlers)) {
  checked(fcntl(listener_.get(), F_SETFL, O_NONBLOCK), "fcntl");
  poller_.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_some(); });
}

// The other end of a handshake may already use the connection, and would take a close for a crash.
Connector::~Connector() {
  while (!attempts_.empty()) abandon(attempts_.begin());
}

void Connector::dial(MachineId peer, Use use, const Dialer::Dial& dial) {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in& address = job_.machines[peer].address;
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return;
  }
  begin({.socket = std::move(socket),
         .stage = Stage::kConnecting,
         .patience = dial.patience,
         .hello = make_hello(key_, use, self_, peer, dial.generation)},
        kHandshakeEvents | EPOLLOUT);
}

void Connector::accept_some() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      listening_ = errno == EAGAIN || errno == ECONNABORTED;
      if (!listening_) poller_.change(listener_.get(), 0);  // out of descriptors, until the tick
      return;
    }
    if (attempts_.size() >= kSpareAttempts + 2 * job_.machines.size()) {
      // Those that have shown nothing go first, so that strangers cannot crowd out the job.
      const auto silent = std::ranges::find_if(
          attempts_, [](const auto& each) { return each.second.stage == Stage::kAwaitHello; });
      abandon(silent == attempts_.end() ? attempts_.begin() : silent);
    }
    begin({.socket = std::move(socket), .stage = Stage::kAwaitHello}, kHandshakeEvents);
  }
}

void Connector::begin(Attempt attempt, std::uint32_t events) {
  for (const auto& [option, value] : kTcpOptions) {
    setsockopt(attempt.socket.get(), IPPROTO_TCP, option, &value, sizeof value);
  }
  const std::uint64_t id = ++attempt_ids_;
  attempt.started = now_;
  poller_.watch(attempt.socket.get(), events, [this, id](std::uint32_t) { resume(id); });
  attempts_.emplace(id, std::move(attempt));
}

void Connector::resume(std::uint64_t id) {
  const auto place = attempts_.find(id);
  const Outcome outcome = proceed(place->second);
  if (outcome == Outcome::kPending) return;
  if (outcome == Outcome::kFailed) {
    abandon(place);
    return;
  }
  Attempt attempt = std::move(place->second);
  attempts_.erase(place);
  poller_.forget(attempt.socket.get());
  if (outcome == Outcome::kAdmin) return handlers_.admin(std::move(attempt.socket));
  handlers_.established(std::move(attempt.socket), attempt.hello);
}

Connector::Outcome Connector::proceed(Attempt& attempt) {
  auto& [socket, stage, started, patience, hello, challenge] = attempt;
  if (stage == Stage::kAwaitHello) return greet(attempt);
  if (stage == Stage::kConnecting) {
    if (!send_whole(socket, hello)) return errno == EAGAIN ? Outcome::kPending : Outcome::kFailed;
    stage = Stage::kAwaitChallenge;
    return Outcome::kPending;
  }
  Proof proof{};
  const bool dialer = stage == Stage::kAwaitChallenge;
  const auto arrived = dialer ? receive_whole(socket, challenge) : receive_whole(socket, proof);
  if (!arrived) return Outcome::kPending;
  const bool proved =
      *arrived && (dialer ? genuine(key_, hello, challenge) &&
                                send_whole(socket, make_proof(key_, hello, challenge))
                          : genuine(key_, hello, challenge, proof));
  return proved ? Outcome::kEstablished : Outcome::kFailed;
}

Connector::Outcome Connector::greet(Attempt& attempt) {
  Hello& hello = attempt.hello;
  recv(attempt.socket.get(), hello.greeting.data(), hello.greeting.size(), MSG_PEEK);
  if (std::string_view(hello.greeting.data(), hello.greeting.size()) == kAdminGreeting) {
    return Outcome::kAdmin;
  }
  const auto arrived = receive_whole(attempt.socket, hello);
  if (!arrived) return Outcome::kPending;
  if (!*arrived || !genuine(key_, hello) || hello.to != self_) return Outcome::kFailed;
  attempt.challenge = make_challenge(key_, hello);
  attempt.stage = Stage::kAwaitProof;
  return send_whole(attempt.socket, attempt.challenge) ? Outcome::kPending : Outcome::kFailed;
}

Connector::Attempts::iterator Connector::abandon(Attempts::iterator attempt) {
  poller_.forget(attempt->second.socket.get());
  reset_connection(attempt->second.socket);
  return attempts_.erase(attempt);
}

void Connector::tick(Time now) {
  now_ = now;
  for (auto place = attempts_.begin(); place != attempts_.end();) {
    const Attempt& each = place->second;
    const Time limit = each.stage == Stage::kConnecting ? each.patience : Dialer::kHandshakeLimit;
    place = now - each.started > limit ? abandon(place) : std::next(place);
  }
  if (!std::exchange(listening_, true)) poller_.change(listener_.get(), EPOLLIN);
}

}  // namespace tidelock::engine
