#include "engine/net/streams.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/format.hpp"

namespace tidelock::engine {

using protocol::Dialer;
using protocol::LifelineWord;
using protocol::Membership;
using State = TcpTransport::State;

constexpr int kTimeoutsOfBackOff = 5;  // each doubles a wait of at least 20 ms

namespace {

struct Probing {
  int idle_s, interval_s, count;
};

// A firewall that has forgotten a connection would drop its close, so lifelines are probed. One of
// each pair is soon replaced if that fails. The other outlasts a cut, and a crash behind it.
constexpr Probing kEager{3, 1, 2};
constexpr Probing kPatient{15, 3, 127};

void keep_alive(const Fd& socket, const Probing& probing) {
  const std::array<int, 3> options[] = {{SOL_SOCKET, SO_KEEPALIVE, 1},
                                        {IPPROTO_TCP, TCP_KEEPIDLE, probing.idle_s},
                                        {IPPROTO_TCP, TCP_KEEPINTVL, probing.interval_s},
                                        {IPPROTO_TCP, TCP_KEEPCNT, probing.count}};
  for (const auto& [level, option, value] : options) {
    setsockopt(socket.get(), level, option, &value, sizeof value);
  }
}

// The kernel repeats a dead engine's close only until its retries have slowed to their longest gap,
// which takes under 2 s here. This makes it go on. It also overrides the count of probes.
void outlast_cuts(const Fd& socket) {
  constexpr int kLimitMs = 1000 * (kPatient.idle_s + kPatient.interval_s * kPatient.count);
  setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kLimitMs, sizeof kLimitMs);
}

}  // namespace

Streams::Streams(Poller& poller, Fd listener, const Directory& directory, MachineId self,
                 const Key& key, protocol::Machine& machine, TcpTransport& transport,
                 std::function<void(Fd)> admin)
    : poller_(poller),
      directory_(directory),
      self_(self),
      links_per_peer_(protocol::data::Links::most_per_peer(directory)),
      machine_(machine),
      transport_(transport),
      connector_(poller, std::move(listener), directory, self, key,
                 {std::bind_front(&Streams::established, this), std::move(admin)}) {}

Streams::~Streams() {
  for (MachineId id = 0; id < directory_.machines(); ++id) {
    const auto must_reset = [&](const Membership& all) { return all.must_reset_on_leaving(id); };
    if (machine_.ask_membership(must_reset)) drop(id);
  }
}

void Streams::established(Fd socket, MachineId id, const Hello& hello) {
  if (hello.link_index == Hello::kTrial && hello.dialler == self_ &&
      machine_.trial_passed(id, hello.dial_number)) {
    connector_.dial({id, Hello::kTrial}, hello.dial_number + 1);
  }
  if (hello.link_index == Hello::kTrial && hello.dialler != self_ &&
      machine_.trial_answered(hello.dial_number)) {
    connector_.dial({id, Hello::kCallBack}, 0);
  }
  if (hello.link_index == Hello::kCallBack && hello.dialler != self_) machine_.called_back();
  if (directory_.is_aside(id)) reset_on_close(socket);
  machine_.told(id, {.fence = hello.fence});
  if (is_parted(machine_.state(id)) || is_final(machine_.state(self_)) ||
      (hello.link_index >= links_per_peer_ && hello.link_index != Hello::kLifeline)) {
    reset_connection(socket);
  } else if (hello.link_index == Hello::kLifeline) {
    adopt_lifeline(id, std::move(socket), hello);
  } else {
    adopt_stream({id, hello.link_index}, std::move(socket), hello);
  }
}

void Streams::adopt_stream(LinkId link, Fd socket, const Hello& hello) {
  const State state = transport_.state(link);
  if (shows_crash(link, state)) crash_confirmed(link.peer);
  if (!dialers_[link].adopt(hello.dial_number, hello.dialler, state == State::kOpen,
                            machine_.clock().now().running)) {
    return reset_connection(socket);
  }
  hellos_[link] = hello;
  transport_.replace(link, std::move(socket));
  machine_.connected(link);
}

void Streams::adopt_lifeline(MachineId id, Fd socket, const Hello& hello) {
  Fd& lifeline = lifelines_[id][hello.dialler == self_ ? 1 : 0];
  disconnect(lifeline);
  lifeline = std::move(socket);
  has_had_lifeline_ = true;
  const bool is_eager = hello.dialler == self_ && self_ < id;
  if (hello.dialler == self_) keep_alive(lifeline, is_eager ? kEager : kPatient);
  if (!is_eager) outlast_cuts(lifeline);
  poller_.watch(lifeline.get(), EPOLLIN, [this, id, hello, &lifeline](std::uint32_t) {
    const ssize_t count = read_word(id, lifeline);
    if (count == sizeof(LifelineWord) || (count < 0 && errno == EAGAIN)) return;
    if (count < 0 && errno == ETIMEDOUT) lifelines_checked_at_ = protocol::kLongAgo;
    disconnect(lifeline);
    if (count == 0 && close_is_proof(hello)) crash_confirmed(id);
  });
}

ssize_t Streams::read_word(MachineId id, const Fd& lifeline) {
  LifelineWord word;
  const ssize_t count = recv(lifeline.get(), &word, sizeof word, 0);
  if (count != sizeof word) return count;
  machine_.told(id, word);
  if (word.fence > 0) renew_eager(id);
  return count;
}

bool Streams::shows_crash(LinkId link, State state) const {
  return state == State::kClosed && close_is_proof(hellos_.at(link));
}

bool Streams::close_is_proof(const Hello& hello) const {
  return hello.is_direct() && hello.machines <= directory_.machines();
}

void Streams::crash_confirmed(MachineId id) {
  for (const Fd& lifeline : lifelines_[id]) {
    while (lifeline && read_word(id, lifeline) == sizeof(LifelineWord)) continue;
  }
  for (std::uint32_t link_index = 0; link_index < links_per_peer_; ++link_index) {
    transport_.read_all(machine_.data(), machine_.turn(), {id, link_index});  // its final records
  }
  machine_.crash_confirmed(id);
}

void Streams::care_for(LinkId link) {
  const State state = transport_.state(link);
  if (state == State::kOpen) return;
  if (state != State::kNone) transport_.replace(link, {});
  if (shows_crash(link, state)) return crash_confirmed(link.peer);
  if (!is_parted(machine_.state(link.peer))) dial_if_due(link, dialers_[link]);
}

void Streams::dial_if_due(LinkId id, Dialer& dialer) {
  const bool connected = transport_.state(id) != State::kNone;
  const bool is_live = machine_.state(id.peer) == protocol::MachineState::kLive;
  std::optional<std::uint64_t> dial_number;
  const auto path = [&] {
    using enum Dialer::Path;
    if (const Fd* socket = connector_.greeting(id)) {
      return tcp_state(*socket).timeouts > 0 ? kLosing : kGreeting;
    }
    if (!connected) return kLosing;
    const int timeouts = transport_.health(id).timeouts;
    return timeouts >= kTimeoutsOfBackOff ? kBackedOff : timeouts > 0 ? kLosing : kQuiet;
  };
  const auto traffic = [&] {
    const TcpState tcp = transport_.health(id);
    return Dialer::Traffic{tcp.carried, tcp.unsent};
  };
  machine_.data().links().with_link(machine_.turn(), id, [&](protocol::Link& link) {
    const protocol::Now now = machine_.clock().now();
    if (connected) {
      if (!link.stuck_since()) connector_.take_dials(id);
      if (link.squeezer.wants_rate())
        link.squeezer.note_rate(transport_.health(id).rate, now.running);
      dialer.watch_traffic(link, machine_.path_load(), transport_.is_within_frame(id), now,
                           std::ref(traffic));
    }
    dial_number = dialer.dial_if_due(link, connected, is_live, now.running, std::ref(path));
  });
  if (dial_number) connector_.dial(id, *dial_number);
}

std::optional<std::string> Streams::describe_stall(MachineId machine) {
  for (LinkId id{machine}; id.link_index < links_per_peer_; ++id.link_index) {
    Time stalled{};
    Time round_trip{};
    std::size_t backlog = 0;
    machine_.data().links().with_link(machine_.turn(), id, [&](const protocol::Link& link) {
      const Time now = machine_.clock().now().running;
      stalled = now - link.stuck_since().value_or(now);
      backlog = link.out.backlog();
      round_trip = link.round_trip();
    });
    if (stalled < timing::kBound) continue;
    const Connector::Dials dials = connector_.take_dials(id);
    std::string seen = formatted(
        "{} bytes unanswered for {} s; {} dials, {} answered by its kernel and {} by its "
        "engine",
        backlog, stalled / 1s, dials.made, dials.connected, dials.answered);
    if (round_trip >= timing::kLease) {
      seen += formatted("; the last answer took {} ms, and counts only within {}", round_trip / 1ms,
                        timing::kLease / 1ms);
    }
    if (dials.last_error != 0) {
      seen += "; last error: " + std::generic_category().message(dials.last_error);
    }
    if (transport_.state(id) == State::kNone) return seen + "; no connection";
    const TcpState tcp = transport_.health(id);
    return seen + formatted("; TCP has {} bytes unacknowledged{}", tcp.unacknowledged,
                            tcp.timeouts > 0 ? ", and is timing out" : "");
  }
  return std::nullopt;
}

void Streams::tick() {
  const Time now = machine_.clock().now().running;
  connector_.tick(now);
  transport_.tick(now);
  for (const MachineId peer : machine_.data().links().machines_in_tick()) {
    const auto end = dialers_.lower_bound({peer + 1});
    for (auto each = dialers_.lower_bound({peer}); each != end; ++each) {
      dial_if_due(each->first, each->second);
    }
  }
  if (now - tried_at_ >= timing::kProbeEvery) {
    tried_at_ = now;
    for (const MachineId id : machine_.witnesses()) {
      const LinkId link{id, Hello::kTrial};
      if (!connector_.is_dialling(link)) connector_.dial(link, 1);
    }
  }
  if (now - lifelines_checked_at_ >= timing::kRedialEvery) dial_lifelines(now);
}

void Streams::renew_lifelines() {
  transport_.reset_all_on_close();
  connector_.reset_attempts_on_close();
  for (auto& [id, pair] : lifelines_) {
    for (Fd& lifeline : pair) disconnect(lifeline);
  }
  dial_lifelines(machine_.clock().now().running);
}

// The word takes the lifeline that outlasts a cut. The other stays empty, since a machine that
// crashes with bytes unread resets their connection, which proves nothing.
void Streams::tell(MachineId id, const std::optional<LifelineWord>& word) {
  std::array<Fd, 2>& pair = lifelines_[id];
  const std::size_t patient = self_ < id ? 0 : 1;
  const Fd& carrier = pair[pair[patient] ? patient : 1 - patient];
  for (Fd& lifeline : pair) {
    if (!lifeline) continue;
    const bool is_carrier = &lifeline == &carrier && word;
    const ssize_t sent = is_carrier ? send(lifeline.get(), &*word, sizeof *word, MSG_NOSIGNAL) : 0;
    // A socket reports a reset or a timeout only once, and then reads as if closed in order.
    if (sent < 0 && errno != EAGAIN && errno != EPIPE) {
      disconnect(lifeline);
    } else if (sent != sizeof *word) {
      reset_on_close(lifeline);
    }
  }
}

void Streams::set_aside(MachineId id, const std::optional<LifelineWord>& word) {
  connector_.abandon_dials(id);
  transport_.reset_all_on_close(id);
  tell(id, word);
}

// After a fence by either end it proves nothing, and the other lifeline does not while it has a
// word unread. The old one stays until the new one replaces it, since the peer may be paused.
void Streams::renew_eager(MachineId id) {
  const auto& [theirs, ours] = lifelines_[id];
  if (self_ < id && theirs && ours) connector_.dial({id, Hello::kLifeline}, 0);
}

void Streams::fence(std::uint32_t view) {
  connector_.set_fence(view);
  connector_.reset_attempts_on_close();
  transport_.reset_all_on_close();
  for (const auto& [id, pair] : lifelines_) {
    tell(id, LifelineWord{.fence = view});
    renew_eager(id);
  }
  dial_lifelines(machine_.clock().now().running);
}

void Streams::seated_again(MachineId id) {
  connector_.abandon_dials(id);
  for (Fd& lifeline : lifelines_[id]) disconnect(lifeline);
  dial_lifelines(machine_.clock().now().running);
}

void Streams::dial_lifelines(Time now) {
  lifelines_checked_at_ = now;
  if (is_final(machine_.state(self_))) return;
  for (const MachineId id : machine_.ask_membership(std::mem_fn(&Membership::lifelines))) {
    const auto& [theirs, ours] = lifelines_[id];
    const LinkId link{id, Hello::kLifeline};
    // While theirs stands by, one dial at a time is enough.
    if (!ours && !(theirs && connector_.is_dialling(link))) connector_.dial(link, 0);
  }
}

void Streams::drop(MachineId machine) {
  for (MachineId id = 0; id < directory_.machines(); ++id) {
    if (id != machine && machine != self_) continue;
    for (std::uint32_t link_index = 0; link_index < links_per_peer_; ++link_index) {
      transport_.replace({id, link_index}, {});
      dialers_.erase({id, link_index});
      hellos_.erase({id, link_index});
    }
    for (Fd& lifeline : lifelines_[id]) disconnect(lifeline);
    connector_.abandon_dials(id);
  }
  lifelines_checked_at_ = protocol::kLongAgo;
}

void Streams::disconnect(Fd& lifeline) {
  if (!lifeline) return;
  poller_.forget(lifeline.get());
  reset_connection(lifeline);
}

}  // namespace tidelock::engine
