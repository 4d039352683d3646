#include "launch/agent/team_output.hpp"

namespace tidelock::launch {

constexpr Time kWorthTelling = 100ms;

void TeamOutput::secure(const Json& request, RankStreams& streams, const Uplink& uplink) {
  streams.flush(request.at("first"), request.at("end"));
  awaited_.push_back({request.at("world"), uplink.taken()});
}

void TeamOutput::follow(Uplink& uplink, EngineProcess& engine, Time now) {
  for (; !awaited_.empty() && awaited_.front().taken <= uplink.written(); awaited_.pop_front())
    engine.tell("output_safe", {{"world", awaited_.front().world}});
  const Time elapsed = now - std::exchange(followed_at_, now);
  if (!std::exchange(had_room_, uplink.has_room())) held_up_ += elapsed;
  if (held_up_ < kWorthTelling) return;
  const bool has_printed = std::exchange(taken_when_told_, uplink.taken()) != uplink.taken();
  const Time spared = spared_of(std::exchange(held_up_, 0s), has_printed);
  engine.tell("output_held_up", {{"seconds", to_seconds(spared)}});
}

}  // namespace tidelock::launch
