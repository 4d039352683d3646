// Counts where this rank's time goes. Only the thread that called MPI_Init is timed, and only where
// it has nothing to do anyway: a call that does not wait, or hardly, counts as computing.
#pragma once

#include <string_view>

#include "base/clock.hpp"
#include "wire/time_account.hpp"

namespace tidelock::mpi::port {

using wire::Use;

inline constexpr Rank kNobody = kMostRanks;

void open_account(wire::TimeAccount& account);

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

// Any thread that has the library lock may call these three. `age` is that of the saved state.
void note_step(std::int64_t step);
void note_saved(std::string_view name, std::int64_t step, Time age);
void note_restored(std::string_view name, std::int64_t step, Time age);

// The rest is for the code that waits.
struct Idleness {
  bool is_timed = false;  // this thread
  Use use = Use::kOtherWait;
  Rank awaited = kNobody;
  // Finding those two takes time too. Each wait earns a small part of its length for that.
  Time allowance{};
  Time in_vain_at{};  // the last poll that found nothing
  unsigned polls = 0;
};
[[gnu::tls_model("initial-exec")]] inline thread_local constinit Idleness idleness;

// Surrounds polling and sleeping.
class Resting {
 public:
  Resting();
  ~Resting();
  Resting(const Resting&) = delete;
  Resting& operator=(const Resting&) = delete;

 private:
  bool counts_;
};

// For a wait that has timed itself, by polling.
void note_wait(Use use, Rank awaited, Time began, Time ended);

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
