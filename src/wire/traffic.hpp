// What a rank has sent so far, counted in its mailbox for the people who watch the job.
#pragma once

#include <atomic>
#include <cstdint>

namespace tidelock::wire {

// One thread at a time adds to it, so that needs no locked instruction.
class Counter {
 public:
  void add(std::uint64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
  std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_;
};

template <class Count>
struct Traffic {
  Count messages;  // the program's own, from point to point
  Count message_bytes;
  Count collectives;
};

}  // namespace tidelock::wire
