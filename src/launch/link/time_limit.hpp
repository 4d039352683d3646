// How an order to end a job bears on its outcome.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

inline constexpr int kTimeLimitStatus = 124;

// How long before the time limit the ranks are warned. Ranks that save their state by themselves
// are done by the limit, and get at least half of the time for their work.
inline double seconds_ahead(const Limits& limits, bool has_savers) {
  return has_savers ? std::min(limits.grace_s, limits.run_timeout_s / 2) : 0;
}

// A time limit that only ended the stay of a complete job has cost it nothing.
inline void overrule(Json& outcome, const Json& order) {
  if (order.at("status") == kTimeLimitStatus && outcome.value("overtook_abort", false)) return;
  outcome.update({{"status", order.at("status")}, {"reason", order.at("reason")}});
}

}  // namespace tidelock::launch
