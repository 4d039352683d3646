// The turns of a machine's aliased windows: those with bytes that another rank exposes too, or the
// same rank at another address. alias_turns.cpp says what the turns are for. Any thread may call
// it.
#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "base/mutex.hpp"
#include "protocol/rma/beginnings.hpp"

namespace tidelock::protocol {

class Server;
struct Target;

class Aliases {
 public:
  // `call_round` must have make_round() called soon, by a thread that has no server locked.
  explicit Aliases(std::function<void()> call_round) : call_round_(std::move(call_round)) {}
  // `each_server` calls that method of every server.
  void make_round(const std::function<void(void (Server::*)())>& each_server);

  // Whether all aliases take turns, as each later one then does from the start. If not, they soon
  // will.
  bool are_found();
  // Whether anybody has asked that.
  bool are_wanted() const { return are_wanted_; }
  // Whether the aliases from before the first call with this `look` are known. If not, they soon
  // will be. It must start as 0. This makes no window take turns.
  bool were_looked_for(std::uint64_t& look);

  // The window has the turn, or its place in the line, until pass_on(). With the turn, `uses` gets
  // the dates of the others' uses.
  bool ask(const Target& window, Beginnings& uses);
  void pass_on(const Target& window);
  // Only an unlock comes out of turn. A null window is one that nobody has watched.
  void note_use(const Target* window, Source source, Time by);
  void forget(const Target& window);

 private:
  void call_round();

  const std::function<void()> call_round_;
  Mutex mutex_;
  bool is_round_due_ = false;
  std::atomic<bool> are_wanted_ = false;
  std::atomic<bool> are_found_ = false;
  std::uint64_t looks_asked_ = 0;
  std::uint64_t looks_made_ = 0;
  std::deque<const Target*> line_;  // the first has the turn
  Beginnings uses_;
  const Target* last_user_ = nullptr;  // it knows of all uses but its own
};

}  // namespace tidelock::protocol
