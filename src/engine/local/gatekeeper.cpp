#include "engine/local/gatekeeper.hpp"

#include <fmt/format.h>

#include <fstream>

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

using wire::Gate;

// The kernel answers only once the thread is truly off its core. It then cannot resume inside a
// restartable sequence, so it will see a fence that was set before this call.
bool is_off_core(pid_t pid, std::int64_t thread) {
  std::string state;
  std::ifstream(fmt::format("/proc/{}/task/{}/syscall", pid, thread)) >> state;
  return !state.empty() && state != "running";
}

}  // namespace

class Gatekeeper::Handle final : public protocol::Gate {
 public:
  Handle(Gatekeeper& keeper, wire::Door door) : keeper_(keeper), door_(door) {}
  ~Handle() override { keeper_.retire(door_.gate); }

  bool shut() override {
    if (!keeper_.shut(door_.gate)) return false;
    keeper_.machine_.set_clock(read_clock());
    return true;
  }

  bool take_over_from(Rank origin) override {
    std::uint64_t seen = keeper_.word(door_.gate).load();
    const RankPort* port = keeper_.occupant(seen);
    return port != nullptr && port->rank() == origin &&
           (seen & (wire::Gate::kHolding | wire::Gate::kYielded)) != 0 &&
           keeper_.word(door_.gate).compare_exchange_strong(seen, wire::Gate::kShut);
  }

  void open() override { keeper_.word(door_.gate).store(door_.token, std::memory_order_release); }
  wire::Door door() const override { return door_; }

 private:
  Gatekeeper& keeper_;
  wire::Door door_;
};

Gatekeeper::Gatekeeper(Mapping gates, std::span<RankPort> ports, protocol::Machine& machine)
    : gates_(std::move(gates)), ports_(ports), machine_(machine) {}

std::unique_ptr<protocol::Gate> Gatekeeper::make_gate(std::uint64_t place) {
  if (free_.empty()) {
    if (slots_.size() == wire::kGates) return nullptr;
    free_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::size_t slot = free_.back();
  free_.pop_back();
  slots_[slot] = {};
  return std::make_unique<Handle>(*this, wire::Door{slot, ++tokens_ * Gate::kTokenUnit, place});
}

RankPort* Gatekeeper::occupant(std::uint64_t word) const {
  const std::size_t number = Gate::occupant(word);
  return number == 0 || number > ports_.size() ? nullptr : &ports_[number - 1];
}

bool Gatekeeper::shut(std::size_t slot) {
  std::uint64_t seen = word(slot).load();
  while (!word(slot).compare_exchange_weak(
      seen, occupant(seen) == nullptr ? Gate::kShut : seen | Gate::kWanted)) {
  }
  if (occupant(seen) != nullptr) want(slot);
  return occupant(seen) == nullptr;
}

void Gatekeeper::want(std::size_t slot) {
  if (!std::exchange(slots_[slot].wanted, true)) wanted_.push_back(slot);
}

// The window's memory may go at once, so a rank that is inside must not count what it reads.
void Gatekeeper::retire(std::size_t slot) {
  slots_[slot].retired = true;
  if (!shut(slot)) word(slot).fetch_or(Gate::kFenced);
  want(slot);
}

// Takes a wanted gate from its occupant, if that is safe. `stopped` says that the occupant will
// make no store before it sees the fence.
void Gatekeeper::relieve(std::size_t slot, bool stopped) {
  std::uint64_t seen = word(slot).load();
  RankPort* port = occupant(seen);
  // Only while the gate is wanted is a rank that leaves unable to come back in.
  if (port == nullptr || (seen & Gate::kWanted) == 0) return;
  if ((seen & Gate::kHolding) != 0) {
    // Either its Lock record takes the gate over, or the rank has withdrawn it and is leaving.
    port->drain(machine_, RankPort::Reach::kEverything);
  } else if (stopped || (seen & Gate::kYielded) != 0) {
    const auto turn = port->interrupted_turn();  // cannot change while the gate stays as seen
    if (!word(slot).compare_exchange_strong(seen, seen | Gate::kYielded)) return;
    seen |= Gate::kYielded;
    if (turn) port->finish_epoch(machine_, *turn);
  } else {
    return;
  }
  word(slot).compare_exchange_strong(seen, Gate::kShut);
}

bool Gatekeeper::collect() {
  if (wanted_.empty()) return false;
  bool collected = false;
  for (const std::size_t slot : std::exchange(wanted_, {})) {
    slots_[slot].wanted = false;
    relieve(slot, false);
    if ((word(slot).load() & Gate::kWanted) != 0) {
      want(slot);
      continue;
    }
    collected = true;
    if (std::exchange(slots_[slot].retired, false)) free_.push_back(slot);
  }
  if (collected) machine_.retry_grants();
  return collected;
}

void Gatekeeper::tick() {
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    std::uint64_t seen = word(slot).load();
    const RankPort* port = occupant(seen);
    const std::uint64_t before = std::exchange(slots_[slot].at_last_tick, seen | Gate::kWanted);
    if (port == nullptr || (before | Gate::kFenced) != (seen | Gate::kWanted | Gate::kFenced) ||
        !word(slot).compare_exchange_strong(seen, seen | Gate::kWanted | Gate::kFenced)) {
      continue;
    }
    want(slot);
    relieve(slot, is_off_core(port->pid, port->thread()));
  }
}

void Gatekeeper::evict(const RankPort& port) {
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (occupant(word(slot).load()) != &port) continue;
    word(slot).fetch_or(Gate::kWanted | Gate::kFenced);
    want(slot);
    relieve(slot, true);
  }
}

}  // namespace tidelock::engine
