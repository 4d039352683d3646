// The machine's stock of gates, and the means to stop a rank inside one. Any thread may call it.
#pragma once

#include "base/mutex.hpp"
#include "engine/local/ports.hpp"
#include "protocol/gate/gatekeeper.hpp"

namespace tidelock::engine {

class Gates {
 public:
  Gates(const Arena& arena, const Ports& ports);

  // Null if memory is scarce. `window` is the window's offset in the arena, or 0.
  std::unique_ptr<protocol::GateSite> lend(std::uint64_t window);
  // The slot's rank has ended, and the servers have cleared it out of the gates that they hold.
  void vacate(SlotId slot);

 private:
  class Site;

  struct Stored {
    std::uint64_t offset = 0;
    Mapping mapping;
  };

  std::optional<Stored> make() const;

  const Arena& arena_;
  const Ports& ports_;
  Mutex mutex_;
  std::vector<Stored> returned_;
  std::uint64_t tokens_ = 0;
};

}  // namespace tidelock::engine
