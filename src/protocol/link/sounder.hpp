// Measures the round trip to one machine by datagrams, which do not wait behind a link's own bytes.
//
// While that takes longer than a lease, no bulk can be acted on, so the links hold theirs back. A
// queue that the job has built then drains. A path that stays late has no work left to excuse it.
//
// Every `now` is running time.
#pragma once

#include <optional>

#include "protocol/now.hpp"

namespace tidelock::protocol {

struct Sounding {
  static constexpr std::int64_t kMark = INT64_MIN + 102;  // no lease clock has this value

  std::int64_t mark = kMark;
  std::int64_t sent_at = 0;
  std::uint64_t is_answer = 0;
};

class Sounder {
 public:
  // Call in each tick in which bulk waits. Returns what to send, if one is due.
  std::optional<Sounding> sound(Time now);
  void answered(const Sounding& answer, Time now);
  // Without answers it is not, since streams may work where datagrams do not.
  bool is_late(Time now) const;

 private:
  Time sent_at_ = kLongAgo;
  Time answered_at_ = kLongAgo;
  int late_answers_ = 0;  // in a row
};

}  // namespace tidelock::protocol
