#include "launch/watch/time_spent.hpp"

#include <cmath>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

double rounded(double number) { return std::round(number * 1000) / 1000; }

}  // namespace

Spent& Spent::add(const Spent& other, double times) {
  for (const Kind& kind : kKinds) this->*kind.seconds += times * other.*kind.seconds;
  for (const Kind& kind : kWaits) this->*kind.seconds += times * other.*kind.seconds;
  return *this;
}

void to_json(Json& json, const Spent& spent) {
  for (const Spent::Kind& kind : Spent::kKinds) json[kind.name] = rounded(spent.*kind.seconds);
  for (const Spent::Kind& kind : Spent::kWaits) {
    if (rounded(spent.*kind.seconds) > 0) json[kind.name] = rounded(spent.*kind.seconds);
  }
}

void from_json(const Json& json, Spent& spent) {
  const auto seconds = [&](const char* name) {
    constexpr double kLongest = 1e15;  // so that no sum overflows
    return std::clamp(json.value(name, 0.0), 0.0, kLongest);
  };
  for (const Spent::Kind& kind : Spent::kKinds) spent.*kind.seconds = seconds(kind.name);
  for (const Spent::Kind& kind : Spent::kWaits) spent.*kind.seconds = seconds(kind.name);
}

Json shares_of(const Spent& spent) {
  Json shares;
  for (const Spent::Kind& kind : Spent::kKinds)
    shares[kind.name] = rounded(spent.share(kind.seconds));
  return shares;
}

std::string group_of(const Json& record) {
  if (record.contains("team")) return "team " + to_text(record["team"]);
  return record.contains("member") ? "member " + record["member"].get<std::string>() : "";
}

std::string describe_duration(double seconds) {
  if (seconds < 120) return formatted("{:.1f} s", std::max(seconds, 0.0));
  return seconds < 7200 ? formatted("{:.1f} min", seconds / 60)
                        : formatted("{:.1f} h", seconds / 3600);
}

std::string describe_shares(const Spent& spent) {
  Strings parts;
  for (const Spent::Kind& kind : Spent::kKinds) {
    const double percent = 100 * spent.share(kind.seconds);
    if (percent > 0.5) parts.push_back(formatted("{:.0f}% {}", percent, kind.words));
  }
  return parts.empty() ? "nothing yet" : formatted("{}", fmt::join(parts, ", "));
}

}  // namespace tidelock::launch
