#include "launch/watch/health_words.hpp"

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

std::string reason_for(const protocol::Slowness& slowness) {
  using enum protocol::Slowness::Cause;
  const double figure = slowness.figure;
  const double typical = slowness.typical;
  const auto share = [&](const char* before, const char* whole) {
    return formatted("{} {:.0f}% of {}, where {:.0f}% is typical", before, figure / 10, whole,
                     typical / 10);
  };
  switch (slowness.cause) {
    case kStops:
      return share("it is stopped for", "the time");
    case kQuota:
      return share("a CPU quota withholds", "its cores' time");
    case kOtherWork:
      return share("other work takes", "its cores' time");
    case kBandwidth:
      return formatted("its link is full at {:.1f} Mbit/s", figure / 1000);
    case kDelay:
      return formatted("a round trip takes {:.0f} ms, where {:.2f} ms is typical", figure / 1000,
                       typical / 1000);
    case kLoss:
      return share("it loses", "its packets");
    case kNone:
      break;
  }
  return "";
}

}  // namespace

std::string name_of(protocol::Health health) {
  constexpr std::array kNames{"good", "slow", "draining"};
  return kNames.at(number_of(health));
}

Json describe_slowness(const protocol::Slowness& slowness) {
  constexpr std::array kNames{"none", "stops", "quota", "other_work", "bandwidth", "delay", "loss"};
  return {{"cause", kNames.at(number_of(slowness.cause))}, {"reason", reason_for(slowness)}};
}

}  // namespace tidelock::launch
