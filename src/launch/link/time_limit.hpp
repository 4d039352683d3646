// How an order to end a job bears on its outcome.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

inline constexpr int kTimeLimitStatus = 124;

// What a job's machines have said of its saves: see LastSaves.
struct SavingTime {
  void hear(const Json& news) {
    has_savers |= news.at("has_savers").get<bool>();
    measured_s = std::max(measured_s, news.at("seconds").get<double>());
  }
  // How long before the time limit the ranks are warned. Ranks that save their state by themselves
  // are done by the limit, and get at least half of the time for their work.
  double seconds_ahead(const Limits& limits) const {
    constexpr double kMargin = 1.5;  // all groups then save at once
    if (!has_savers) return 0;
    return std::min(std::max(limits.grace_s, kMargin * measured_s), limits.run_timeout_s / 2);
  }
  // From a warning to the end, in a job that has run for `age_s`.
  double grace_s(const Limits& limits, const Json& verdict, double age_s) const {
    if (!has_savers || verdict.at("status") != kTimeLimitStatus) return limits.grace_s;
    return std::max(limits.run_timeout_s - age_s,
                    SavingTime{.has_savers = true}.seconds_ahead(limits));
  }

  bool has_savers = false;
  double measured_s = 0;
};

// A time limit that only ended the stay of a complete job has cost it nothing. Nor has a stop
// within whose grace the program has finished.
inline void overrule(Json& outcome, const Json& order) {
  if (outcome.at("status") == 0 && outcome.value("is_whole", false)) return;
  if (order.at("status") == kTimeLimitStatus && outcome.value("overtook_abort", false)) return;
  outcome.update({{"status", order.at("status")}, {"reason", order.at("reason")}});
}

}  // namespace tidelock::launch
