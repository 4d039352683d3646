// Delivery, retransmission and the ways in which a connection ends.
#include "simulator/socket.hpp"

namespace tidelock::simulator {
namespace {

constexpr Time kFirstBackoff = 200ms;
constexpr Time kLongestTimeout = 1s;

}  // namespace

void Socket::join(const std::shared_ptr<Socket>& a, const std::shared_ptr<Socket>& b) {
  a->peer_ = b;
  b->peer_ = a;
}

void Socket::send(Bytes bytes) {
  if (is_open()) push({Segment::Kind::kData, {bytes.begin(), bytes.end()}});
}

void Socket::greet(std::size_t machines, std::uint32_t fence) {
  constexpr std::array<std::byte, 48> kGreeting{};
  peer_.lock()->peer_knows = machines;
  peer_.lock()->peer_fence = fence;
  send(kGreeting);
}

void Socket::close() {
  if (!is_open()) return;
  if (resets_on_close) return reset();
  if (!received.empty()) return reset();  // as Linux does with unread bytes
  state_ = State::kClosed;
  push({Segment::Kind::kClose});
}

void Socket::reset() {
  if (state_ == State::kDead) return;
  state_ = State::kClosed;
  unsent_.clear();
  received.clear();
  const auto peer = peer_.lock();
  if (const auto delay = network_.transit(owner_, peer->owner_, true)) {  // sent only once
    scheduler_.after(*delay, [peer] { peer->arrive({Segment::Kind::kReset}); });
  }
}

void Socket::sever() {
  for (const auto& end : {shared_from_this(), peer_.lock()}) end->arrive({Segment::Kind::kReset});
}

protocol::Dialer::Traffic Socket::traffic() const {
  protocol::Dialer::Traffic traffic{.carried = arrived_ + peer_.lock()->arrived_};
  for (const Segment& segment : unsent_) traffic.unsent += segment.bytes.size();
  return traffic;
}

void Socket::push(Segment segment) {
  unsent_.push_back(std::move(segment));
  if (!transmitting_) transmit(kFirstBackoff);
}

void Socket::transmit(Time backoff) {
  transmitting_ = false;
  const auto peer = peer_.lock();
  for (; !unsent_.empty() && state_ != State::kDead; unsent_.pop_front()) {
    const auto delay = network_.transit(owner_, peer->owner_, true, unsent_.front().bytes.size());
    if (!delay) {
      transmitting_ = true;
      backoff_ = backoff;
      scheduler_.after(backoff, [self = shared_from_this(), backoff] {
        self->transmit(std::min<Time>(2 * backoff, 120s));
      });
      return;
    }
    backoff = kFirstBackoff;
    if (*delay > kLongestTimeout) repeat_needlessly(*delay, unsent_.front().bytes.size());
    last_arrival_ = std::max(last_arrival_, scheduler_.now() + *delay);
    scheduler_.at(last_arrival_, [peer, segment = std::move(unsent_.front())]() mutable {
      peer->arrive(std::move(segment));
    });
  }
}

// TCP cannot tell a packet that is this late from one that is lost.
void Socket::repeat_needlessly(Time delay, std::size_t bytes) {
  if (std::exchange(repeating_, true)) return;
  scheduler_.after(kLongestTimeout, [self = shared_from_this(), delay, bytes] {
    self->repeating_ = false;
    if (!self->is_open()) return;
    self->overdue_until_ = self->scheduler_.now() + delay - kLongestTimeout;
    self->network_.transit(self->owner_, self->peer_.lock()->owner_, true, bytes);
  });
}

void Socket::arrive(Segment segment) {
  if (!is_open()) {
    if (segment.kind == Segment::Kind::kData) reset();
    return;
  }
  if (segment.kind == Segment::Kind::kReset) {
    state_ = State::kClosed;
    unsent_.clear();
  }
  arrived_ += segment.bytes.size();
  received.push_back(std::move(segment));
  if (on_readable) on_readable();
}

}  // namespace tidelock::simulator
