// A gate in plain memory, for the real Gatekeeper and GateUser to share.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/gate/gatekeeper.hpp"

namespace tidelock::simulator {

class Simulation;

class ModelGate final : public protocol::GateSite {
 public:
  // `gate` outlives this, as ranks keep their mappings.
  ModelGate(Simulation& simulation, Rank owner, wire::Gate& gate);

  wire::Gate& gate() override { return gate_; }
  wire::GateAddress address() const override { return {.token = 1, .seats = ranks_.size()}; }
  Rank rank_at(std::size_t seat) const override { return ranks_.at(seat); }
  std::size_t seat_of(Rank rank) const override {
    return std::ranges::find(ranks_, rank) - ranks_.begin();
  }
  const wire::Stage& stage(std::size_t seat) const override;
  void linger() override;
  void halt(std::size_t seat) override;

 private:
  Simulation& simulation_;
  Rank owner_;
  wire::Gate& gate_;
  std::vector<Rank> ranks_;
};

}  // namespace tidelock::simulator
