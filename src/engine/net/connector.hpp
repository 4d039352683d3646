// Dials and accepts TCP connections, and hands over those whose other end has proved the key.
#pragma once

#include <map>

#include "engine/net/handshake.hpp"
#include "engine/poller.hpp"
#include "protocol/link/dialer.hpp"

namespace tidelock::engine {

// Closes with a reset. A live engine ends connections in no other way, so that an orderly close
// proves a crash.
void reset_connection(Fd& socket);

class Connector {
 public:
  struct Handlers {
    std::function<void(Fd, const Hello&)> established;
    std::function<void(Fd)> admin;
  };

  Connector(Poller& poller, Fd listener, const Job& job, MachineId self, const Key& key,
            Handlers handlers);
  ~Connector();

  // A failure is silent: the caller dials again if it still needs to.
  void dial(MachineId peer, Use use, const protocol::Dialer::Dial& dial);
  void tick(Time now);

 private:
  enum class Stage : std::uint8_t { kConnecting, kAwaitChallenge, kAwaitHello, kAwaitProof };

  struct Attempt {
    Fd socket;
    Stage stage{};
    Time started{};
    Time patience{};  // while kConnecting
    Hello hello;
    Challenge challenge;
  };
  using Attempts = std::map<std::uint64_t, Attempt>;  // oldest first

  enum class Outcome : std::uint8_t { kPending, kEstablished, kAdmin, kFailed };

  void accept_some();
  void begin(Attempt attempt, std::uint32_t events);
  void resume(std::uint64_t id);
  Outcome proceed(Attempt& attempt);
  Outcome greet(Attempt& attempt);
  Attempts::iterator abandon(Attempts::iterator attempt);

  Poller& poller_;
  Fd listener_;
  const Job& job_;
  MachineId self_;
  Key key_;
  Handlers handlers_;
  Attempts attempts_;
  std::uint64_t attempt_ids_ = 0;
  Time now_{};
  bool listening_ = true;
};

}  // namespace tidelock::engine
