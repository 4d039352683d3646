// Finds out whether a machine's link is thin, which nothing else shows while the link is idle.
//
// It sends bursts of full packets, which neighbours send back. A thin link spreads a burst out or
// drops it. The bursts begin small, each waits for the last, and the test ends with the first that
// fails twice. So it never adds much to a queue, however thin the link.
#pragma once

#include <array>
#include <optional>

#include "protocol/health/vitals.hpp"

namespace tidelock::protocol::health {

struct LoadPacket {
  static constexpr std::int64_t kMark = INT64_MIN + 101;  // no lease clock has this value

  std::int64_t mark = kMark;
  Stamp stamp = 0;  // in an answer, plus the time that the packet spent at the other host
  std::uint16_t burst = 0;
  std::uint16_t is_answer = 0;
  std::array<std::byte, 1184> padding{};
};

class LoadTest {
 public:
  // About the least that passes.
  static constexpr std::uint32_t kAmpleKbit = 15'000;

  // Does nothing during a test, or soon after one.
  void start(Time now);
  // Returns how many packets to send now.
  std::size_t tick(Time now);
  // Which neighbour is to get them. It leaves one whose path has failed, since that may be full.
  std::size_t turn() const { return failed_bursts_; }
  LoadPacket packet(Time now) const { return {.stamp = stamp_of(now), .burst = burst_}; }
  void receive(const LoadPacket& answer, Time arrived);

  // By the last test that has ended, unless that was long ago.
  bool has_failed(Time now) const;

 private:
  void end(bool failed, Time now);

  std::optional<std::size_t> bursts_sent_;  // during a test
  std::uint16_t burst_ = 0;                 // counts on through all tests
  Time sent_at_{};
  std::vector<Time> round_trips_;  // of the present burst
  std::size_t failed_bursts_ = 0;
  bool is_second_try_ = false;
  std::optional<Time> ended_at_;
  bool failed_ = false;
};

}  // namespace tidelock::protocol::health
