// The clock by which one machine's leases run out.
//
// It runs with the machine's own clock, and is never behind a reading that another machine has sent
// here. The machine's own clock may stand still while a hypervisor pauses it. But an origin gives
// up only once its lease clock has passed the end of the lease, so any word that could tell of that
// also ends the lease here.
#pragma once

#include <algorithm>
#include <atomic>

#include "protocol/now.hpp"

namespace tidelock::protocol {

template <class T>
void raise_to(std::atomic<T>& value, T least) {
  for (T seen = value.load(); seen < least && !value.compare_exchange_weak(seen, least);) {
  }
}

// Any thread may use it.
class LeaseClock {
 public:
  // Starts at zero, so that the clocks of a new job already agree.
  explicit LeaseClock(Time real = {}) : offset_(-real) {}

  Time read(Now now) const { return now.real + offset_.load(); }

  // Must come before anything is done with what the reading came with.
  void catch_up(Time reading, Now now) {
    const Time wanted = std::clamp(reading, kLongAgo, kLatest) - now.real;
    raise_to(offset_, wanted);
    if (shown_ != nullptr) raise_to(*shown_, wanted);
  }

  // Keeps its offset from the real clock where ranks can read it. Call before any thread starts.
  void show_in(std::atomic<Time>& place) {
    place = offset_.load();
    shown_ = &place;
  }

  // A reading for a frame that has yet to leave.
  Time stamp(Now now) {
    const Time reading = read(now);
    raise_to(*latest_stamp_, reading);
    return reading;
  }
  // A frame with a later stamp leaves after this is read.
  const std::atomic<Time>& latest_stamp() const { return *latest_stamp_; }
  // Keeps that where ranks can read it. Call before any thread starts.
  void keep_latest_stamp_in(std::atomic<Time>& place) {
    place = latest_stamp_->load();
    latest_stamp_ = &place;
  }

 private:
  static constexpr Time kLatest = Time::max() / 4;  // leaves room for any sum

  std::atomic<Time> offset_;
  std::atomic<Time>* shown_ = nullptr;
  std::atomic<Time> unshared_stamp_{};
  std::atomic<Time>* latest_stamp_ = &unshared_stamp_;
};

}  // namespace tidelock::protocol
