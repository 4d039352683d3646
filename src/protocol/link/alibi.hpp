// Another machine's full path explains a late link only while this one's other paths are sound. So
// it must keep passing trials meanwhile, or it could be sick and stay for as long as the work
// lasts.
//
// Every `now` is running time.
#pragma once

#include "protocol/now.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

class Alibi {
 public:
  void need(Time now) {
    if (now - needed_at_ >= timing::kStallLimit) proved_at_ = now;
    needed_at_ = now;
  }
  void prove(Time now) { proved_at_ = now; }

  bool wants_proof(Time now) const {
    return now - needed_at_ < timing::kProbeEvery && now - proved_at_ >= timing::kStallLimit / 2;
  }
  bool is_overdue(Time now) const {
    return now - proved_at_ >= timing::kStallLimit / 2 + timing::kTrialsTake;
  }
  bool holds(Time now) const { return now - proved_at_ < timing::kStallLimit; }

 private:
  Time needed_at_ = kLongAgo;
  Time proved_at_ = kLongAgo;  // or first needed
};

}  // namespace tidelock::protocol
