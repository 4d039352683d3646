// The machine's stock of gates, and the means to stop a rank inside one. Any thread may call it.
#pragma once

#include "base/mutex.hpp"
#include "engine/local/arena.hpp"
#include "engine/local/rank_port.hpp"
#include "protocol/gate/gatekeeper.hpp"

namespace tidelock::engine {

class Gates {
 public:
  Gates(const Arena& arena, const std::deque<RankPort>& ports);

  // Null if memory is scarce. `window` is the window's offset in the arena, or 0.
  std::unique_ptr<protocol::GateSite> lend(std::uint64_t window);

 private:
  class Site;

  struct Stored {
    std::uint64_t offset = 0;
    Mapping mapping;
  };

  std::optional<Stored> make() const;

  const Arena& arena_;
  const std::deque<RankPort>& ports_;
  std::vector<Rank> ranks_;  // those that have a seat
  Mutex mutex_;
  std::vector<Stored> returned_;
  std::uint64_t tokens_ = 0;
};

}  // namespace tidelock::engine
