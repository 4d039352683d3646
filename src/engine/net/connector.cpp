#include "engine/net/connector.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <numeric>

#include <algorithm>
#include <optional>

#include "engine/engine.hpp"
#include "protocol/data/data_path.hpp"
#include "wire/record.hpp"

namespace tidelock::engine {
namespace {

using protocol::LinkId;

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

using Envelope = std::array<std::byte, sizeof(Hello) + Envelopes::kOverhead>;

// After a trial's envelope, which therefore travels in a full packet, even a jumbo one.
constexpr std::size_t kTrialPadding = 9000;

// Tells apart any two IPv4 addresses, and nearly any two others.
std::uint64_t digest_of(const Address& address) {
  const auto& bytes = address.ip.bytes;
  const auto add = [](std::uint64_t sum, std::uint8_t byte) { return sum * 257 + byte; };
  return std::accumulate(bytes.begin(), bytes.end(), std::uint64_t{0}, add) << 16 | address.port;
}

}  // namespace

void reset_on_close(const Fd& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void reset_connection(Fd& socket) {
  reset_on_close(socket);
  socket.reset();
}

Connector::Connector(Poller& poller, Fd listener, const Directory& directory, MachineId self,
                     const Key& key, Handlers handlers)
    : poller_(poller),
      listener_(std::move(listener)),
      directory_(directory),
      self_(self),
      most_accepted_(kSpareAttempts +
                     directory.machines() * (protocol::data::Links::most_per_peer(directory) + 1)),
      envelopes_(key, "connection", self),
      handlers_(std::move(handlers)) {
  checked(fcntl(listener_.get(), F_SETFL, O_NONBLOCK), "fcntl");
  poller_.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_some(); });
}

// The other end of a handshake may already use the connection, and would take a close for a crash.
Connector::~Connector() {
  while (!attempts_.empty()) abandon(attempts_.begin());
}

auto Connector::attempts_for(LinkId link) -> std::pair<Attempts::iterator, Attempts::iterator> {
  return {attempts_.lower_bound({link, 0}), attempts_.lower_bound({link, UINT64_MAX})};
}

const Fd* Connector::greeting(LinkId link) const {
  const auto oldest = attempts_.lower_bound({link, 0});
  const bool greets = oldest != attempts_.end() && oldest->first.first == link &&
                      oldest->second.stage == Stage::kAwaitAnswer;
  return greets ? &oldest->second.socket : nullptr;
}

Connector::Dials Connector::take_dials(LinkId link) {
  const auto taken = dials_.extract(link);
  return taken ? taken.mapped() : Dials{};
}

bool Connector::is_dialling(LinkId link) {
  const auto [oldest, end] = attempts_for(link);
  return oldest != end;
}

void Connector::dial(LinkId link, std::uint64_t dial_number) {
  const auto [oldest, end] = attempts_for(link);
  if (std::distance(oldest, end) >= std::ptrdiff_t{protocol::Dialer::kMostDials}) {
    abandon(std::next(oldest));
  }
  const Address& address = directory_.machine(link.peer).address;
  Fd socket(::socket(address.ip.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool began =
      socket && (call_with(connect, socket.get(), address) == 0 || errno == EINPROGRESS);
  const int error = errno;
  ++dials_[link].made;
  if (!began) {
    dials_[link].last_error = error;
    return;
  }
  if (directory_.is_aside(link.peer)) reset_on_close(socket);  // see Streams::set_aside()
  const Hello hello{self_, link.link_index, dial_number, digest_of(local_address(socket.get()))};
  begin(
      link,
      {.socket = std::move(socket), .stage = Stage::kConnecting, .peer = link.peer, .hello = hello},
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
    // These have shown nothing. The oldest goes, so that strangers cannot crowd out the job.
    if (accepted_ == most_accepted_) abandon(attempts_for(kAccepted).first);
    ++accepted_;
    begin(kAccepted, {.socket = std::move(socket), .stage = Stage::kAwaitHello}, kHandshakeEvents);
  }
}

void Connector::begin(LinkId link, Attempt attempt, std::uint32_t events) {
  for (const auto& [option, value] : kTcpOptions) {
    setsockopt(attempt.socket.get(), IPPROTO_TCP, option, &value, sizeof value);
  }
  const Id id{link, ++attempts_begun_};
  attempt.started = now_;
  poller_.watch(attempt.socket.get(), events, [this, id](std::uint32_t) { resume(id); });
  attempts_.emplace(id, std::move(attempt));
}

void Connector::resume(Id id) {
  const auto place = attempts_.find(id);
  errno = EPROTO;  // unless a call fails
  const Step step = proceed(place->second);
  if (step == Step::kPending) return;
  if (step == Step::kFailed) {
    fail(place, errno);
    return;
  }
  if (id.first != kAccepted) {
    Dials& dials = dials_[id.first];
    ++(step == Step::kGreeted ? dials.connected : dials.answered);
    // Each of the other dials would displace this one if it got through too.
    for (auto [each, end] = attempts_for(id.first); each != end;) {
      each = each == place ? std::next(each) : abandon(each);
    }
  }
  if (step == Step::kGreeted) return;
  Attempt attempt = remove(place);
  if (step == Step::kAdmin) return handlers_.admin(std::move(attempt.socket));
  handlers_.established(std::move(attempt.socket), attempt.peer, attempt.hello);
}

bool Connector::send_hello(const Attempt& attempt) {
  Hello own = attempt.hello;
  own.machines = static_cast<std::uint32_t>(directory_.machines());
  own.fence = fence_;
  const Bytes envelope = envelopes_.wrap(attempt.peer, wire::bytes_of(own));
  std::vector<std::byte> bytes(envelope.begin(), envelope.end());
  if (attempt.hello.link_index == Hello::kTrial) bytes.resize(bytes.size() + kTrialPadding);
  return send(attempt.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >=
         std::ssize(envelope);
}

Connector::Step Connector::proceed(Attempt& attempt) {
  if (attempt.stage == Stage::kConnecting) {
    if (!send_hello(attempt)) return errno == EAGAIN ? Step::kPending : Step::kFailed;
    attempt.stage = Stage::kAwaitAnswer;
    return Step::kGreeted;
  }
  const bool ours = attempt.stage == Stage::kAwaitAnswer;
  Envelope envelope{};
  const ssize_t waiting = recv(attempt.socket.get(), envelope.data(), envelope.size(), MSG_PEEK);
  if (waiting == 0 || (waiting < 0 && errno != EAGAIN)) return Step::kFailed;
  if (!ours && std::memcmp(envelope.data(), kAdminGreeting.data(), kAdminGreeting.size()) == 0) {
    return Step::kAdmin;
  }
  if (waiting != std::ssize(envelope)) return Step::kPending;
  recv(attempt.socket.get(), envelope.data(), envelope.size(), 0);
  auto letter = envelopes_.unwrap(envelope);
  if (!letter || letter->from >= directory_.machines()) return Step::kFailed;
  const Hello hello = wire::take<Hello>(letter->payload).value_or(Hello{});
  if (ours) {
    if (!hello.is_direct()) attempt.hello.source = 0;
    attempt.hello.machines = hello.machines;
    attempt.hello.fence = hello.fence;
    const bool echoed = letter->from == attempt.peer && hello == attempt.hello;
    return echoed ? Step::kEstablished : Step::kFailed;
  }
  attempt.peer = letter->from;
  attempt.hello = hello;
  if (hello.source != digest_of(peer_address(attempt.socket.get()))) attempt.hello.source = 0;
  return attempt.hello.dialler == attempt.peer && send_hello(attempt) ? Step::kEstablished
                                                                      : Step::kFailed;
}

Connector::Attempt Connector::remove(Attempts::iterator attempt) {
  poller_.forget(attempt->second.socket.get());
  if (attempt->first.first == kAccepted) --accepted_;
  return std::move(attempts_.extract(attempt).mapped());
}

Connector::Attempts::iterator Connector::abandon(Attempts::iterator attempt) {
  Attempt removed = remove(attempt++);
  reset_connection(removed.socket);
  return attempt;
}

Connector::Attempts::iterator Connector::fail(Attempts::iterator attempt, int error) {
  if (const LinkId link = attempt->first.first; link != kAccepted) dials_[link].last_error = error;
  return abandon(attempt);
}

void Connector::abandon_dials(MachineId peer) {
  for (auto each = attempts_for({peer, 0}).first;
       each != attempts_.end() && each->first.first.peer == peer;) {
    each = abandon(each);
  }
}

void Connector::reset_attempts_on_close() {
  for (auto each = attempts_.begin(); each != attempts_.end();) {
    const Attempt& attempt = each->second;
    const bool has_greeted = attempt.stage == Stage::kAwaitAnswer;
    if (has_greeted) reset_on_close(attempt.socket);
    each = has_greeted && attempt.hello.link_index == Hello::kLifeline ? abandon(each)
                                                                       : std::next(each);
  }
}

void Connector::tick(Time now) {
  now_ = now;
  for (auto place = attempts_.begin(); place != attempts_.end();) {
    const bool is_trial = place->first.first.link_index == Hello::kTrial;
    const bool is_late =
        now - place->second.started > (is_trial ? timing::kTrialLimit : timing::kHandshakeLimit);
    place = is_late ? fail(place, ETIMEDOUT) : std::next(place);
  }
  if (!std::exchange(listening_, true)) poller_.change(listener_.get(), EPOLLIN);
}

}  // namespace tidelock::engine
