// Tells the engine when a team's output is safe from the loss of this host, and for how long a slow
// reader has held up its background steps. See TeamRemains.
#pragma once

#include <deque>

#include "launch/agent/engine_process.hpp"
#include "launch/agent/rank_streams.hpp"
#include "launch/agent/uplink.hpp"

namespace tidelock::launch {

// The part of a time without room for output that does not count for --linger. A slow reader is not
// a leftover's fault, but one that prints for ever must not hold the job.
inline Time spared_of(Time held_up, bool has_printed) {
  constexpr int kSlowReaderFactor = 10;
  return has_printed ? held_up - held_up / kSlowReaderFactor : held_up;
}

class TeamOutput {
 public:
  void secure(const Json& request, RankStreams& streams, const Uplink& uplink);
  // After each of the agent's turns.
  void follow(Uplink& uplink, EngineProcess& engine, Time now);

 private:
  struct Awaited {
    Json world;
    std::uint64_t taken;  // by the uplink, up to its last output
  };

  std::deque<Awaited> awaited_;
  Time followed_at_{};
  Time held_up_{};  // and not yet told
  std::uint64_t taken_when_told_ = 0;
  bool had_room_ = true;
};

}  // namespace tidelock::launch
