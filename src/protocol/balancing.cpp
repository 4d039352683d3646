// How machines tell the leader of their loads, and how it has teams move: see Balancer.
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using ensemble::Balancer;
using ensemble::Load;
using ensemble::MoveOrder;

constexpr Time kOrderLasts = 3s;  // it is repeated for as long as the leader wants the move

}  // namespace

// The highest step here falls when a task ends.
Load Machine::measure_load(const health::CoreReading& cores) {
  Load load{.bytes = stores_.pacer().offered_bytes().value_or(0),
            .cores = cores.cores,
            .kernel = cores.kernel,
            .core_count = static_cast<std::uint32_t>(cores.core_count),
            .busy = health::thousandths(cores.busy_share())};
  std::int64_t highest = 0;
  for (auto& [id, world] : worlds_) {
    for (const LocalRank& rank : world.ranks) {
      if (rank.ended || rank.finalized || !stores_.pacer().offers(rank.rank)) continue;
      const auto step = std::clamp<std::int64_t>(host_.step_of(rank.rank), 0, INT64_MAX >> 24);
      if (&rank == world.ranks.data()) world.attempt.rate.note(step, running());
      highest = std::max(highest, step);
      load.step += step;
      ++load.offering_ranks;
    }
  }
  load.step /= std::max(load.offering_ranks, 1U);
  if (highest < steps_.highest) steps_.last = std::max(steps_.last, steps_.highest);
  steps_.highest = highest;
  load.last_step = steps_.last;
  return load;
}

void Machine::balance(const health::CoreReading& cores) {
  if (cores.cores == 0) return;
  const Load load = measure_load(cores_used_.widen(cores));
  run_errands();  // in a large job, some load has nearly always come while the cores were read
  const auto offers = ask_membership(std::mem_fn(&Membership::offers));
  const auto has_room = [](const MachineOffer& offer) { return !offer.free.empty(); };
  if (std::ranges::none_of(offers, has_room)) return;
  MachineId leader = 0;
  while (leader < self_ && (state(leader) != MachineState::kLive || !directory_.has_joined(leader)))
    ++leader;
  if (leader != self_) return host_.send_datagram(leader, wire::bytes_of(load));
  if (lead_.unstarted.empty() && !has_errands()) {
    Balancer::Teams teams;
    for (const WorldId id : team_worlds_) {
      for (Rank rank = directory_.world(id).first; rank < directory_.world(id).end; ++rank)
        teams[id].push_back(directory_.place_of(rank));
    }
    balancer_.plan(teams, offers, teams.size() < teams_.size(), running());
  }
  take_load(self_, load);
}

void Machine::take_load(MachineId from, const Load& load) {
  balancer_.note_load(from, load, running());
  const std::vector<WorldId> worlds = balancer_.orders_for(from);
  if (from == self_ || worlds.empty()) return take_move_order(worlds);
  std::vector<std::byte> order(sizeof(MoveOrder) + worlds.size() * sizeof(WorldId));
  std::byte* next = wire::put(order.data(), MoveOrder{});
  for (const WorldId world : worlds) next = wire::put(next, world);
  host_.send_datagram(from, order);
}

void Machine::take_move_order(const std::vector<WorldId>& worlds) {
  for (const WorldId id : worlds) {
    if (const auto world = worlds_.find(id); world != worlds_.end())
      world->second.attempt.ordered_until = running() + kOrderLasts;
  }
}

bool Machine::take_balancing(MachineId from, Bytes datagram) {
  Bytes rest = datagram;
  const auto mark = wire::take<std::int64_t>(rest);
  if (mark == Load::kMark) {
    if (const auto load = wire::take<Load>(datagram)) post([=, this] { take_load(from, *load); });
    return true;
  }
  if (mark != MoveOrder::kMark) return false;
  std::vector<WorldId> worlds;
  while (const auto world = wire::take<WorldId>(rest)) worlds.push_back(*world);
  post([=, this] { take_move_order(worlds); });
  return true;
}

}  // namespace tidelock::protocol
