// Marks waits that the library adds to a program's steps, and that can afford a round's delay.
// They neither interrupt the rounds of a crowded core nor end them. See engine/workers/rounds.hpp.
#pragma once

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {

class Unhurried {
 public:
  Unhurried() {
    ++depth_;
    channel.mailbox->unhurried.fetch_add(1, std::memory_order_relaxed);
  }
  ~Unhurried() {
    channel.mailbox->unhurried.fetch_sub(1, std::memory_order_relaxed);
    --depth_;
  }
  Unhurried(const Unhurried&) = delete;
  Unhurried& operator=(const Unhurried&) = delete;

  static bool is_this_thread() { return depth_ != 0; }

 private:
  [[gnu::tls_model("initial-exec")]] static inline thread_local int depth_ = 0;
};

}  // namespace tidelock::mpi::port
