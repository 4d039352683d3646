// The turns of a machine's aliased windows: those with bytes that another rank exposes too, or the
// same rank at another address. alias_turns.cpp says what the turns are for. Any thread may call
// it.
#pragma once

#include <deque>
#include <functional>

#include "base/mutex.hpp"

namespace tidelock::protocol {

class Server;
struct Target;

class Aliases {
 public:
  enum class Turn : std::uint8_t { kLater, kAfterAnother, kAgain };

  // `call_round` must have make_round() called soon, by a thread that has no server locked.
  explicit Aliases(std::function<void()> call_round) : call_round_(std::move(call_round)) {}
  // `each_server` calls that method of every server.
  void make_round(const std::function<void(void (Server::*)())>& each_server);

  // Whether the aliases that so many changes have made take turns. If not, they soon will.
  bool has_found(std::uint64_t changes);
  // Whether anybody has asked that.
  bool are_wanted();

  // The window has the turn, or its place in the line, until pass_on().
  Turn ask(const Target& window);
  void pass_on(const Target& window);
  // The window has been used out of turn.
  void interrupt(const Target& window);
  void forget(const Target& window);

 private:
  void call_round();

  const std::function<void()> call_round_;
  Mutex mutex_;
  bool is_round_due_ = false;
  std::uint64_t wanted_ = 0;  // changes
  std::uint64_t found_ = 0;
  std::deque<const Target*> line_;  // the first has the turn
  const Target* last_user_ = nullptr;
};

}  // namespace tidelock::protocol
