// Measures the path to one machine while a link to it is in trouble. It uses datagrams, which do
// not wait behind the link's own bytes, and whose losses nothing hides.
//
// While a round trip takes longer than a lease, no bulk can be acted on, so the links hold theirs
// back. A queue that the job has built then drains. A path that stays late has no work to excuse
// it.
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
  std::uint32_t number = 0;
  std::uint32_t is_answer = 0;
};

class Sounder {
 public:
  // Call in each tick, with the links' pace. Returns what to send, if one is due.
  std::optional<Sounding> tick(bool is_in_trouble, Time pace, Time now);
  void answered(const Sounding& answer, Time now);

  // Without answers it is neither, since streams may work where datagrams do not.
  bool is_late(Time now) const;
  // About two in three round trips fail, at random. Cuts do not count.
  bool is_lossy() const;

 private:
  Time trouble_at_ = kLongAgo;
  Time sent_at_ = kLongAgo;
  Time answered_at_ = kLongAgo;
  std::uint32_t sent_ = 0;
  std::uint32_t newest_answer_ = 0;
  int late_answers_ = 0;  // in a row
  int loss_score_ = 0;
};

}  // namespace tidelock::protocol
