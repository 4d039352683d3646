// What a queue's logic needs from the rank that runs it: a window, and knowledge of failures.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/queue/layout.hpp"

namespace tidelock::protocol::queue {

struct Operation {
  enum class Kind : std::uint8_t {
    kGet,      // into `out`
    kPut,      // `in`, which a death may tear anywhere
    kReplace,  // `words`, one by one
    // These combine words[0] with one word, whose old value goes to `out` if there is one.
    kAdd,
    kOr,
    kAnd,
    kMax,
    kSwap,
    kSwapIf,  // it is words[1]
  };

  Kind kind{};
  std::int64_t offset = 0;
  std::vector<Word> words;
  MutableBytes out;
  Bytes in;
  std::int64_t stride = 0;  // if not zero, a get takes one Masks at each
};

// Applied in order, under one exclusive lock. None depends on what another reads, so they and the
// lock and unlock travel in one packet.
using Epoch = std::vector<Operation>;

template <class T>
MutableBytes place_of(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

template <class T>
Operation get(std::int64_t offset, T& value) {
  return {.kind = Operation::Kind::kGet, .offset = offset, .out = place_of(value)};
}

inline Operation set(std::int64_t offset, Word value) {
  return {Operation::Kind::kReplace, offset, {value}};
}

// What has become of a rank that a seat or a seal names.
enum class Standing : std::uint8_t {
  kLive,
  kGone,
  kSucceeded,   // its team has ended with 0
  kComingBack,  // it has failed, and its team's next attempt has the first call on its task
  kForerunner,  // it was in an earlier attempt of this rank's team
};

class Host {
 public:
  // Each returns false if the lock was lost or had to be repaired. Any first part of the epoch may
  // have been applied then, as it may when a rank dies.
  virtual bool run(const Epoch& epoch) = 0;
  // Keeps the lock from the reading of the header to the end of the epoch that follows from it.
  virtual bool revise(const std::function<Epoch(const Header&)>& plan) = 0;
  virtual void grow(std::int64_t bytes) = 0;
  // Lets another rank get on, for longer in each round.
  virtual void pause(int round) = 0;
  virtual Time now() = 0;

  // A rank is other than live only once it can write no more.
  virtual Standing standing(Rank rank) = 0;
  // Changes whenever a task may have come free by a change in a standing. It is zero if none can
  // have yet, and missing if nobody counts.
  virtual std::optional<Word> losses() = 0;
  // The task's result is safe, so its checkpoint can go. That may take long, and may fail.
  virtual void begin_drop(Task task) = 0;
  // The tasks for which that has succeeded since the last call.
  virtual std::vector<Task> take_dropped() = 0;

 protected:
  ~Host() = default;
};

// For an epoch that does no harm if it is applied twice.
inline void complete(Host& host, const Epoch& epoch) {
  while (!host.run(epoch)) continue;
}

}  // namespace tidelock::protocol::queue
