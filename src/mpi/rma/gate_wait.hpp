// How a rank waits at a gate: in line, and not for long.
#pragma once

#include "base/clock.hpp"
#include "protocol/gate/gate_user.hpp"

namespace tidelock::mpi::rma {

// What a rank has made of its last turn in one line.
struct LinePlace {
  static constexpr unsigned kPasses = 16;

  // Whether it may try without joining the line. This counts as a pass.
  bool may_pass() {
    constexpr auto kRelaxed = std::memory_order_relaxed;
    if (line == nullptr) return true;
    if (line->claimed.load(kRelaxed)) return false;
    return ++passes % kPasses != 0 || line->first.load(kRelaxed) >= line->tickets.load(kRelaxed);
  }

  wire::Line* line = nullptr;  // with none, the rank competes with all other waiters
  bool excludes = true;        // others, which gain nothing by trying during its turn
  Rank owner = 0;              // of the gate
  Time began{};
  std::uint64_t passes = 0;
};

// Only the first in line tries. Others may pass it a few times and for a few microseconds, because
// a lock that changes cores after every short epoch is several times slower. A rank that stops in
// line is passed too.
class GateWait {
 public:
  using Answer = protocol::GateUser::Answer;

  static bool is_final(Answer answer) {
    return answer != Answer::kSoon && answer != Answer::kUnlikely;
  }

  GateWait(const protocol::GateUser& user, LinePlace& turn);
  ~GateWait();
  GateWait(const GateWait&) = delete;
  GateWait& operator=(const GateWait&) = delete;

  // Waits after this refusal. Returns false if it is time to go to the engine.
  bool until_next_try(Answer answer);

 private:
  void pass(Time span);
  bool await_turn();

  const protocol::GateUser& user_;
  LinePlace& turn_;
  wire::Line* line_;
  const Time began_ = read_clock();
  Time now_ = began_;
  Time yielded_ = began_;
  Time pulsed_ = began_;
  Time pause_;
  std::uint64_t obstacle_;
  std::optional<std::uint64_t> ticket_;
  Time first_since_{};
};

template <class Try>
[[gnu::noinline]] GateWait::Answer keep_trying(const protocol::GateUser& user, LinePlace& turn,
                                               GateWait::Answer answer, Try attempt) {
  for (GateWait wait(user, turn); !GateWait::is_final(answer) && wait.until_next_try(answer);) {
    answer = attempt();
  }
  return answer;
}

// Returns the last answer of `attempt`.
template <class Try>
[[gnu::always_inline]] inline GateWait::Answer patiently(const protocol::GateUser& user,
                                                         LinePlace& turn, Try attempt) {
  const GateWait::Answer answer = turn.may_pass() ? attempt() : GateWait::Answer::kSoon;
  return GateWait::is_final(answer) ? answer : keep_trying(user, turn, answer, attempt);
}

}  // namespace tidelock::mpi::rma
