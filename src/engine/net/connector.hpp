// Dials and accepts TCP connections, and hands over those whose other end has proved the key. The
// dialler sends a Hello in an envelope, and gets it back in another.
#pragma once

#include <map>

#include "engine/net/proof.hpp"
#include "engine/poller.hpp"
#include "protocol/link/dialer.hpp"
#include "protocol/link/transport.hpp"

namespace tidelock::engine {

// Closes with a reset. A live engine ends connections in no other way, so that an orderly close
// proves a crash.
void reset_connection(Fd& socket);
// Makes its close a reset, even if the kernel does it.
void reset_on_close(const Fd& socket);

struct Hello {
  // A lifeline carries nothing, so a crash always closes it in order and never resets it.
  static constexpr std::uint32_t kLifeline = UINT32_MAX;
  // A trial is only a handshake, in packets of the largest size. Its dial_number counts its run.
  static constexpr std::uint32_t kTrial = kLifeline - 1;
  // A handshake in answer to the first trial of a run, which shows that its dialler can be dialled.
  static constexpr std::uint32_t kCallBack = kTrial - 1;

  MachineId dialler = 0;
  std::uint32_t link_index = 0;   // of the link, or one of the above
  std::uint64_t dial_number = 0;  // of a link's connections, the highest wins
  // The dialler's address and port. The answer has 0 if the other end sees another: a relay may
  // then stand between them, and a close says only that it has gone.
  std::uint64_t source = 0;
  // How many its sender knows of. A close proves a crash only to a machine that knows as many.
  std::uint32_t machines = 0;
  std::uint32_t fence = 0;  // its sender's: see Machine::Host::fence()

  bool is_direct() const { return source != 0; }
  friend bool operator==(const Hello&, const Hello&) = default;
};

class Connector {
 public:
  struct Handlers {
    std::function<void(Fd, MachineId peer, const Hello&)> established;
    std::function<void(Fd)> admin;
  };

  // How far a link's dials have got.
  struct Dials {
    int made = 0;
    int connected = 0;  // the peer's kernel answered
    int answered = 0;   // and so did its engine
    int last_error = 0;
  };

  Connector(Poller& poller, Fd listener, const Directory& directory, MachineId self, const Key& key,
            Handlers handlers);
  ~Connector();

  // A failure is silent: the caller dials again if it still needs to.
  void dial(protocol::LinkId link, std::uint64_t dial_number);
  bool is_dialling(protocol::LinkId link);
  // The connection of a dial that only waits for the peer's engine to answer, if there is one.
  const Fd* greeting(protocol::LinkId link) const;
  // Since the last call.
  Dials take_dials(protocol::LinkId link);
  // Resets them. One that waited for a frozen machine would later show it this one's crash.
  void abandon_dials(MachineId peer);
  // No dial that has greeted will prove this machine's crash. Lifelines' are abandoned.
  void reset_attempts_on_close();
  void set_fence(std::uint32_t view) { fence_ = view; }
  void tick(Time now);

 private:
  enum class Stage : std::uint8_t { kConnecting, kAwaitAnswer, kAwaitHello };
  enum class Step : std::uint8_t { kPending, kGreeted, kEstablished, kAdmin, kFailed };

  struct Attempt {
    Fd socket;
    Stage stage{};
    Time started{};
    MachineId peer = 0;
    Hello hello;
  };
  // The link of a dial, or kAccepted. Each one's attempts follow each other, oldest first.
  using Id = std::pair<protocol::LinkId, std::uint64_t>;
  using Attempts = std::map<Id, Attempt>;
  static constexpr protocol::LinkId kAccepted{UINT32_MAX};

  void accept_some();
  void begin(protocol::LinkId link, Attempt attempt, std::uint32_t events);
  void resume(Id id);
  Step proceed(Attempt& attempt);
  bool send_hello(const Attempt& attempt);
  std::pair<Attempts::iterator, Attempts::iterator> attempts_for(protocol::LinkId link);
  Attempts::iterator abandon(Attempts::iterator attempt);
  Attempts::iterator fail(Attempts::iterator attempt, int error);
  Attempt remove(Attempts::iterator attempt);

  Poller& poller_;
  Fd listener_;
  const Directory& directory_;
  MachineId self_;
  std::size_t most_accepted_;
  Envelopes envelopes_;
  Handlers handlers_;
  Attempts attempts_;
  std::size_t accepted_ = 0;  // of the attempts
  std::map<protocol::LinkId, Dials> dials_;
  std::uint64_t attempts_begun_ = 0;
  std::uint32_t fence_ = 0;
  Time now_{};
  bool listening_ = true;
};

}  // namespace tidelock::engine
