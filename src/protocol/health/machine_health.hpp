// Whether work should keep off a machine, and why. It is advice: no lock or call depends on it.
#pragma once

#include <algorithm>

#include "wire/health.hpp"

namespace tidelock::protocol {

using wire::Health;

struct Slowness {
  // Each comment gives the unit of the two figures.
  enum class Cause : std::uint8_t {
    kNone,
    kStops,      // thousandths of its time, in which it did not run at all
    kQuota,      // thousandths of its cores' time, which a control group withholds
    kOtherWork,  // the same, which other processes take
    kBandwidth,  // kbit/s that the job gets through its link. There is no typical figure
    kDelay,      // microseconds for a round trip
    kLoss,       // thousandths of its packets
  };
  Cause cause = Cause::kNone;
  std::uint32_t figure = 0;
  std::uint32_t typical = 0;  // of other machines

  // TCP then carries nothing large, so the machine is not helped, and soon expelled.
  static constexpr std::uint32_t kTooMuchLoss = 380;
  bool loses_too_much() const { return cause == Cause::kLoss && figure >= kTooMuchLoss; }
  std::uint32_t loss_to_make_up() const {
    return cause == Cause::kLoss && !loses_too_much() ? figure : 0;
  }
  // Of its time, beyond what is typical. A bad link is taken to cost all of it.
  double share_lost() const {
    const bool is_time =
        cause == Cause::kStops || cause == Cause::kQuota || cause == Cause::kOtherWork;
    return is_time ? (figure - std::min(figure, typical)) / 1000.0 : 1;
  }
  explicit operator bool() const { return cause != Cause::kNone; }
  friend bool operator==(const Slowness&, const Slowness&) = default;
};

// Of a machine's better paths, and of all its links one way, in the last period.
struct LinkLoad {
  std::uint32_t round_trip_us = 0;  // zero until one has been measured
  std::uint32_t kbit = 0;
};

struct MachineHealth {
  Slowness slowness;
  bool draining = false;

  Health summary() const {
    return draining ? Health::kDraining : slowness ? Health::kSlow : Health::kGood;
  }
  friend bool operator==(const MachineHealth&, const MachineHealth&) = default;
};

}  // namespace tidelock::protocol
