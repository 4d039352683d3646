// Long jobs proceed in slices, between which a thread serves others.
#pragma once

#include <functional>
#include <map>

#include "protocol/data/context.hpp"
#include "wire/queue.hpp"

namespace tidelock::protocol::data {

class alignas(wire::kCacheLine) Chores {
 public:
  explicit Chores(const Context& context) : context_(context) {}

  // For as long as `patience`, the chore is left to threads that serve no ranks.
  void add(std::function<void(Turn&)> chore, Time patience = {});

  bool any() const { return count_.load() != 0; }
  // Whether this thread should do one.
  bool any_for(const Turn& turn, Time now) const;
  void do_one(Turn& turn);

 private:
  struct Chore {
    std::function<void(Turn&)> action;
    bool patient;
  };

  void count();

  const Context& context_;
  std::atomic<std::size_t> count_ = 0;
  std::atomic<Time> due_{};  // for a thread that is busy
  Mutex mutex_;
  std::multimap<Time, Chore> chores_;  // by when their patience ends
};

}  // namespace tidelock::protocol::data
