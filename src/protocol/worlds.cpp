// What a machine does when a world starts or ends.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::start_world(const WorldStart& start) {
  tell_membership(&Membership::start_world, start);
}

void Machine::abort_world(WorldId world, const Verdict& verdict) {
  tell_membership(&Membership::abort_world, world, verdict);
}

bool Machine::take_amendment(MachineId from, Bytes amendment) {
  const std::lock_guard lock(membership_mutex_);
  advance_clock();
  return membership_.receive_amendment(from, amendment, running());
}

void Machine::amendment_made(Bytes amendment, std::size_t machines) {
  data_.ends().pass_on(amendment, machines);
}

void Machine::make_room_for_world(WorldId world) {
  host_.prepare_world(world);
  data_.add_ranks(directory_.world(world).end);
}

void Machine::world_added(WorldId world, const EarlierNews& missed) {
  post([=, this] {
    tell_failures_with_machines(std::exchange(ranks_known_, directory_.world(world).end));
    if (add_local_ranks(world)) catch_up(world, missed);
    if (is_ensemble()) return attempt_added(world);
    host_.world_started(world);
    const WorldEntry& entry = directory_.world(world);
    answer_asker(entry.token, entry.first, entry.end - entry.first);
  });
}

bool Machine::add_local_ranks(WorldId world) {
  const std::vector<Rank> ranks = directory_.ranks_of(world, self_);
  if (ranks.empty() && world != kFirstWorld) return false;
  LocalWorld& added = worlds_[world];
  added.progress.world = world;
  for (const Rank rank : ranks) added.ranks.push_back({.rank = rank});
  return true;
}

// Tells new ranks what older ones were told before them.
void Machine::catch_up(WorldId world, const EarlierNews& missed) {
  const LocalWorld& added = worlds_.at(world);
  const WorldId family = directory_.world(world).family;
  if (failures_.contains(family))
    tell(added, wire::Fates{wire::Fate::kFailed, failures_.at(family)});
  // An attempt has no use for the other machines that the job has lost, which may be thousands.
  std::set<MachineId> homes;
  for (Rank rank = directory_.world(world).first; rank < directory_.world(world).end; ++rank)
    homes.insert(directory_.machine_of(rank));
  for (MachineId machine = 0; machine < peers_.size(); ++machine) {
    const Peer& peer = peers_[machine];
    const bool is_stranger = is_ensemble() && is_final(peer.state) && !homes.contains(machine);
    if (peer.told && !is_stranger) tell(added, *peer.told);
    if (peer.state != MachineState::kLive && !is_final(peer.state)) {
      tell(added, wire::Silence{machine, 1});
    }
  }
  for (const auto& [rank, pending] : pending_failures_) {
    if (pending.lost && directory_.family_of(rank) == family) tell(added, wire::RankLost{rank});
  }
  for (const wire::Revocation& revocation : missed.revoked) {
    for (const LocalRank& each : added.ranks) {
      if (revocation.names(each.rank)) data_.router().tell(turn_, each.rank, revocation.head);
    }
  }
  for (const wire::RankNews& news : missed.ranks) tell(added, news);
}

void Machine::world_refused(std::uint64_t token) {
  post([=, this] {
    host_.world_refused(token);
    lead_.asked.erase(token);
    answer_asker(token, 0, 0);
  });
}

void Machine::dismiss_world(WorldId world) {
  if (!is_ensemble()) post([=, this] { host_.dismiss_world(world); });
}

void Machine::world_ended(WorldId world, const Verdict& verdict) {
  post([=, this] {
    worlds_.erase(world);
    data_.ranks().world_ended();
    if (directory_.is_forgotten(world)) forget_ranks();
    if (!is_ensemble()) {
      using enum wire::WorldFate;
      host_.write_world_fate(world, verdict.status == 0 ? kSucceeded : kFailed);
    }
    host_.world_ended(world, verdict);
  });
}

void Machine::forget_ranks() {
  std::erase_if(pending_failures_, [&](const auto& each) { return is_forgotten(each.first); });
  std::erase_if(failures_, [&](const auto& each) { return directory_.is_forgotten(each.first); });
  data_.ends().forget();
}

void Machine::world_superseded(WorldId world) {
  post([=, this] { superseded_.push_back(world); });
}

// Other threads may meet an erased rank at any moment, and take it for one that is fenced off.
void Machine::erase_worlds() {
  std::erase_if(superseded_, [this](WorldId id) {
    const WorldEntry& entry = directory_.world(id);
    if (data_.ranks().has_entries(entry.first, entry.end) ||
        !host_.has_let_go(entry.first, entry.end))
      return false;
    const std::lock_guard lock(membership_mutex_);
    const Erasure erased = directory_.erase_world(id);
    data_.erase_ranks(erased);
    for (IdSet* set : {&finalized_, &failed_, &heard_out_}) set->erase(erased);
    host_.erase_ranks(erased);
    return true;
  });
}

}  // namespace tidelock::protocol
