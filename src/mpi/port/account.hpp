// Counts where this rank's time goes. Only the thread that called MPI_Init is timed, and only where
// it has nothing to do anyway: a call that does not wait, or hardly, counts as computing.
#pragma once

#include <string_view>

#include "base/clock.hpp"
#include "wire/time_account.hpp"

namespace tidelock::mpi::port {

using wire::Use;

inline constexpr Rank kNobody = kMostRanks;

void open_account(wire::TimeAccount& account, bool is_crowded);

// All the time of a scope, waits included. The outermost counts.
class Spending {
 public:
  explicit Spending(Use use);
  ~Spending();
  Spending(const Spending&) = delete;
  Spending& operator=(const Spending&) = delete;

 private:
  bool counts_;
};

// Any thread that has the library lock may call these four. `age` is that of the saved state.
void note_step(std::int64_t step);
void note_saved(std::string_view name, std::int64_t step, Time age);
void note_restored(std::string_view name, std::int64_t step, Time age);
// A task of that queue has been taken or recorded, so no work of the last one can be lost.
void note_between_tasks(std::string_view queue);

// The rest is for the code that waits. Timing every wait would slow short calls by several percent.
// So only long ones are timed exactly. Of the short ones, a few stand for all.
struct Idleness {
  static constexpr Time kLeastLongWait = 50us;
  static constexpr Time kNotPolling = Time::max();

  bool is_timed = false;  // this thread
  bool is_open = false;   // the account shows the present wait
  int until_sample = 1;
  Time long_wait = kLeastLongWait;
  Use use = Use::kOtherWait;
  Rank awaited = kNobody;
  // Finding those two takes time too. Each wait earns a small part of its length for that.
  Time allowance{};
  Time began = kNotPolling;  // zero until the clock has been read
  Time in_vain_at{};         // the last poll that found nothing
  Time at_gates{};           // that the account does not have yet
  unsigned polls = 0;

  bool can_afford_label() const { return allowance > (until_sample <= 1 ? 0us : 2us); }
};
[[gnu::tls_model("initial-exec")]] inline thread_local constinit Idleness idleness;

// Surrounds a wait that may well be short.
class Polling {
 public:
  Polling() {
    idleness.began = --idleness.until_sample > 0 ? Time{} : idleness.in_vain_at = read_clock();
  }
  ~Polling() {
    if (idleness.is_open || idleness.until_sample <= 0) end();
    idleness.began = Idleness::kNotPolling;
  }
  Polling(const Polling&) = delete;
  Polling& operator=(const Polling&) = delete;

  static void found_nothing(Time now) {
    idleness.in_vain_at = now;
    if (idleness.began == Time{}) idleness.began = now;
    if (now - idleness.began > idleness.long_wait && !idleness.is_open) open();
  }

 private:
  friend class Resting;
  static void open();
  static void end();
};

// Surrounds a sleep, which may follow polling.
class Resting {
 public:
  Resting() { Polling::open(); }
  ~Resting() { Polling::end(); }
  Resting(const Resting&) = delete;
  Resting& operator=(const Resting&) = delete;
};

void credit_waits_at_gates(Rank owner);
inline void note_wait_at_gate(Rank owner, Time length) {
  if ((idleness.at_gates += length) > Idleness::kLeastLongWait) credit_waits_at_gates(owner);
}

// For a poll that has found nothing, where others may then keep the core for long.
void yield_in_vain();
void end_run_of_polls();
// A program that does nothing but test is waiting too.
inline void note_poll(bool found_input) {
  constexpr unsigned kRun = 256;
  if (found_input) {
    idleness.polls = 0;
  } else if (++idleness.polls % kRun == 0) [[unlikely]] {
    end_run_of_polls();
  }
}

}  // namespace tidelock::mpi::port
