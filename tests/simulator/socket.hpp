// One end of a TCP connection, as its kernel runs it: in order, with retransmission and back-off,
// whether or not its process is stopped.
#pragma once

#include <deque>
#include <memory>

#include "protocol/link/dialer.hpp"
#include "simulator/network.hpp"

namespace tidelock::simulator {

class Socket : public std::enable_shared_from_this<Socket> {
 public:
  struct Segment {
    enum class Kind : std::uint8_t { kData, kClose, kReset };
    Kind kind{};
    std::vector<std::byte> bytes;
  };

  Socket(MachineId owner, Network& network, Scheduler& scheduler)
      : owner_(owner), network_(network), scheduler_(scheduler) {}

  static void join(const std::shared_ptr<Socket>& a, const std::shared_ptr<Socket>& b);

  void send(Bytes bytes);
  void greet(std::size_t machines, std::uint32_t fence);
  void close();
  void reset();
  // As a firewall would: both ends see a reset, and whatever was in flight is lost.
  void sever();
  void lose_power() { state_ = State::kDead; }
  bool is_open() const { return state_ == State::kOpen; }
  bool is_backing_off() const { return transmitting_ || scheduler_.now() < overdue_until_; }
  bool has_backed_off() const { return transmitting_ && backoff_ > 500ms; }
  protocol::Dialer::Traffic traffic() const;

  std::deque<Segment> received;
  std::function<void()> on_readable;
  bool is_established = false;  // its engine has finished the handshake
  bool resets_on_close = false;
  std::size_t peer_knows = 0;    // machines, by its greeting
  std::uint32_t peer_fence = 0;  // likewise

 private:
  enum class State : std::uint8_t { kOpen, kClosed, kDead };

  void push(Segment segment);
  void transmit(Time backoff);
  void repeat_needlessly(Time delay, std::size_t bytes);
  void arrive(Segment segment);

  const MachineId owner_;
  Network& network_;
  Scheduler& scheduler_;
  std::weak_ptr<Socket> peer_;
  State state_ = State::kOpen;
  std::deque<Segment> unsent_;
  std::uint64_t arrived_ = 0;  // bytes, at this end
  bool transmitting_ = false;
  bool repeating_ = false;
  Time backoff_{};
  Time overdue_until_{};
  Time last_arrival_{};
};

}  // namespace tidelock::simulator
