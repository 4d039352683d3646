// Has a rank copy to or from one of its own windows, and stops it if it does not finish. Whoever
// runs the rank's server may call it.
#pragma once

#include <functional>

#include "engine/local/rank_port.hpp"
#include "protocol/gate/gatekeeper.hpp"
#include "protocol/rma/memory.hpp"

namespace tidelock::engine {

class Delegator {
 public:
  // Reads the window without its owner. It faults wherever a store would.
  using Read = std::function<protocol::Memory::Result(std::span<const Run>, std::byte*)>;

  Delegator(RankPort& owner, ContextId window, Read read)
      : owner_(owner), window_(window), read_(std::move(read)) {}

  bool is_worth_asking() const { return owner_.delegations().of_engine.state.load() == 0; }
  // Returns how many of the packed bytes the owner has copied. It will store no others.
  std::int64_t copy(std::span<const Run> runs, std::byte* packed, bool writes);

  // Makes `site` the gate of this window, through which ranks delegate all but the bytes `on_disk`.
  // It must not outlive this object.
  std::unique_ptr<protocol::GateSite> adapt(std::unique_ptr<protocol::GateSite> site,
                                            const Stretch& on_disk);

 private:
  class Site;

  // Returns once the delegation has its answer, or is not the asker's.
  void end(wire::Delegation& asked, Rank asker);
  std::int64_t count_stores(const wire::Stage& stage, const std::function<bool()>& is_over);

  RankPort& owner_;
  const ContextId window_;
  const Read read_;
};

}  // namespace tidelock::engine
