#include "engine/local/gates.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/memory_limits.hpp"
#include "engine/local/core_visit.hpp"
#include "protocol/timing.hpp"

namespace tidelock::engine {

using wire::Gate;

class Gates::Site final : public protocol::GateSite {
 public:
  Site(Gates& gates, Stored stored, const wire::GateAddress& address)
      : gates_(gates), stored_(std::move(stored)), address_(address) {}
  ~Site() override {
    const std::lock_guard lock(gates_.mutex_);
    gates_.returned_.push_back(std::move(stored_));
  }

  Gate& gate() override { return *stored_.mapping.as<Gate>(); }
  wire::GateAddress address() const override { return address_; }
  Rank rank_at(std::size_t seat) const override { return gates_.ports_.slots()[seat].rank; }
  std::size_t seat_of(Rank rank) const override { return number_of(gates_.ports_.slot_of(rank)); }
  const wire::Stage& stage(std::size_t seat) const override {
    static const wire::Stage kEmpty{};
    const RankPort* port = gates_.ports_.slots()[seat].port;
    return port != nullptr ? port->stage() : kEmpty;
  }

  void linger() override {
    const auto is_inside = [&] { return Gate::Occupant::in(gate().word.load()) != 0; };
    for (const Time began = read_clock();
         is_inside() && read_clock() - began < timing::kGateStep;) {
    }
  }

  void halt(std::size_t seat) override {
    const RankPort* port = gates_.ports_.slots()[seat].port;
    if (port == nullptr) return;
    halt_stores(port->pid, port->stage().core.load(),
                [&] { return (gate().word.load() & Gate::kYielded) != 0; });
  }

 private:
  Gates& gates_;
  Stored stored_;
  const wire::GateAddress address_;
};

Gates::Gates(const Arena& arena, const Ports& ports) : arena_(arena), ports_(ports) {
  arena.page().fenceable = CoreVisit::reachable();
}

std::optional<Gates::Stored> Gates::make() const {
  const std::uint64_t bytes = whole_pages(sizeof(Gate));
  const auto offset = arena_.page().take_shared(bytes);
  if (!offset || !commit(arena_.fd(), *offset, bytes)) return std::nullopt;
  try {
    return Stored{*offset, arena_.map(*offset, bytes)};
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

void Gates::vacate(SlotId slot) {
  const std::lock_guard lock(mutex_);
  for (const Stored& each : returned_) {
    std::atomic<std::uint64_t>& word = each.mapping.as<Gate>()->word;
    if (Gate::Occupant::in(word.load()) == number_of(slot) + 1) word.fetch_and(~Gate::kOccupancy);
  }
}

std::unique_ptr<protocol::GateSite> Gates::lend(std::uint64_t window) {
  const std::lock_guard lock(mutex_);
  // An occupant may be dead, and would then be taken for the next rank in its slot.
  const auto vacant = std::ranges::find(
      returned_.rbegin(), returned_.rend(), 0,
      [](const Stored& each) { return Gate::Occupant::in(each.mapping.as<Gate>()->word.load()); });
  std::optional<Stored> stored = vacant == returned_.rend() ? make() : std::move(*vacant);
  if (vacant != returned_.rend()) returned_.erase(std::next(vacant).base());
  if (!stored) return nullptr;
  const wire::GateAddress address{++tokens_, stored->offset, window,
                                  std::min(ports_.slots().size(), Gate::kSeats)};
  return std::make_unique<Site>(*this, *std::move(stored), address);
}

}  // namespace tidelock::engine
