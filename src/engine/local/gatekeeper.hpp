// Owns the machine's gates, and gets them back from ranks that linger inside, stop or die.
#pragma once

#include "engine/local/rank_port.hpp"
#include "protocol/rma/gate.hpp"

namespace tidelock::engine {

class Gatekeeper {
 public:
  Gatekeeper(Mapping gates, std::span<RankPort> ports, protocol::Machine& machine);

  // Null if all are in use. `place` is the window's offset in the arena, or 0.
  std::unique_ptr<protocol::Gate> make_gate(std::uint64_t place);

  // Follows up the gates that the engine wants. Returns whether it got any.
  bool collect();
  // Fences each rank that has been inside since the last tick.
  void tick();
  // The rank's process is gone, or will never be heard again.
  void evict(const RankPort& port);

 private:
  class Handle;

  struct Slot {
    std::uint64_t at_last_tick = 0;
    bool wanted = false;
    bool retired = false;
  };

  std::atomic<std::uint64_t>& word(std::size_t slot) const {
    return gates_.as<wire::Gate>()[slot].word;
  }
  RankPort* occupant(std::uint64_t word) const;
  bool shut(std::size_t slot);
  void retire(std::size_t slot);
  void want(std::size_t slot);
  void relieve(std::size_t slot, bool stopped);

  Mapping gates_;
  std::span<RankPort> ports_;
  protocol::Machine& machine_;
  std::vector<Slot> slots_;
  std::vector<std::size_t> free_;
  std::vector<std::size_t> wanted_;
  std::uint64_t tokens_ = 0;
};

}  // namespace tidelock::engine
