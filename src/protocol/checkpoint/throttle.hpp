// How many bytes a machine may have under way for transfers that no rank waits for. Whatever the
// path cannot hold stands in a queue, ahead of every epoch. So it is the least that keeps the path
// about full. See journal/copies-beside-epochs.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.hpp"
#include "protocol/checkpoint/changes.hpp"

namespace tidelock::protocol::checkpoint {

class Throttle {
 public:
  static constexpr std::int64_t kLeast = 2 * kPieceBytes;
  static constexpr std::int64_t kMost = 8 << 20;

  std::int64_t limit() const { return limit_; }
  // A transfer has had to wait for the limit.
  void note_wait() { has_waited_ = true; }
  // What is under way says nothing about the path.
  void note_rest() { began_.reset(); }
  // The receiver has taken those bytes.
  void note_credit(std::int64_t bytes, Time round_trip, Time now);

 private:
  void end_interval(double rate);

  std::int64_t limit_ = 2 * kLeast;
  Time quickest_ever_ = Time::max();
  double last_rate_ = 0;  // in bytes a second
  double best_rate_ = 0;
  double rate_to_beat_ = 0;  // if the limit has been doubled on trial
  int until_trial_ = 0;      // in intervals

  // Of this interval.
  std::optional<Time> began_;
  std::int64_t bytes_ = 0;
  Time round_trips_{};  // added up
  int credits_ = 0;
  bool has_waited_ = false;
};

}  // namespace tidelock::protocol::checkpoint
