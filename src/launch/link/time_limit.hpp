// How an order to end a job bears on its outcome.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

inline constexpr int kTimeLimitStatus = 124;

// A time limit that only ended the stay of a complete job has cost it nothing.
inline void overrule(Json& outcome, const Json& order) {
  if (order.at("status") == kTimeLimitStatus && outcome.value("overtook_abort", false)) return;
  outcome.update({{"status", order.at("status")}, {"reason", order.at("reason")}});
}

}  // namespace tidelock::launch
