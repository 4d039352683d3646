// The latest instant at which an epoch may have begun on one target, by the lease clock.
#pragma once

#include <algorithm>

#include "protocol/now.hpp"

namespace tidelock::protocol {

// Epochs have one source if they come from one machine in one link generation. That machine gives
// them all up together, so none of them can have begun after another's error.
using Source = std::uint64_t;
inline constexpr Source kOwnMachine = 0;

class Beginnings {
 public:
  void note(Source source, Time by) {
    if (source == source_) {
      latest_ = std::max(latest_, by);
    } else if (by < latest_) {
      of_others_ = std::max(of_others_, by);
    } else {
      of_others_ = latest_;
      latest_ = by;
      source_ = source;
    }
  }
  void cover(const Beginnings& others) {
    note(others.source_, others.latest_);
    of_others_ = std::max(of_others_, others.of_others_);
  }
  Time latest_apart_from(Source source) const { return source == source_ ? of_others_ : latest_; }

 private:
  Source source_ = kOwnMachine;
  Time latest_ = kLongAgo;
  Time of_others_ = kLongAgo;
};

}  // namespace tidelock::protocol
