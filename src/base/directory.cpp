#include "base/directory.hpp"

#include <algorithm>

namespace tidelock {

void add_place(std::vector<SlotRun>& runs, Place place) {
  if (runs.empty() || runs.back().machine != place.machine ||
      number_of(runs.back().first) + runs.back().count != number_of(place.slot)) {
    runs.push_back({place.machine, place.slot});
  }
  ++runs.back().count;
}

void WorldOrder::add_like(Rank rank) {
  if (like.empty() || like.back().first + like.back().count != rank) like.push_back({rank});
  ++like.back().count;
}

Directory::Directory(const Job& start)
    : start_(start),
      machines_(0, start.machines.size()),
      stages_(0, start.machines.size()),
      is_aside_(0, start.machines.size()),
      ranks_(0, start.machine_of.size()),
      worlds_(1) {
  std::vector<std::uint32_t> used(start.machines.size());
  for (const MachineId id : start.machine_of) add_rank({id, SlotId{used[id]++}}, kFirstWorld);
  for (MachineEntry entry : start.machines) {
    entry.slots = std::max(entry.slots, used[machines()]);
    add_machine(entry);
    note_joined(static_cast<MachineId>(machines() - 1));
  }
  for (const MachineEntry& entry : start.added) add_machine(entry);
  worlds_[0].end = static_cast<Rank>(ranks());
  worlds_[0].running_in_family = 1;
  worlds_[0].is_kept = true;
}

void Directory::add_rank(Place place, WorldId world) {
  ranks_.grow_to(ranks_.size() + 1, [&](std::size_t, RankEntry& entry) {
    entry.next_machine = place.machine + 1;
    entry.slot = place.slot;
    entry.world = world;
  });
}

// In this order, since the entry may become zeros in between.
WorldId Directory::world_of(Rank rank) const {
  const WorldId found = ranks_[rank].world;
  return machine_of(rank) == kNowhere ? kErasedWorld : found;
}

const WorldEntry& Directory::world(WorldId id) const {
  static const WorldEntry kErased{.family = kErasedWorld, .has_ended = true};
  return id != kErasedWorld && worlds_[number_of(id)].is_kept ? worlds_[number_of(id)] : kErased;
}

std::vector<Rank> Directory::ranks_between(Rank first, Rank end) const {
  const std::lock_guard lock(gaps_mutex_);
  return rank_gaps_.rest(first, end);
}

std::vector<WorldId> Directory::kept_worlds() const {
  const std::lock_guard lock(gaps_mutex_);
  std::vector<WorldId> ids;
  for (const std::uint32_t number : world_gaps_.rest(0, static_cast<std::uint32_t>(worlds())))
    ids.push_back(WorldId{number});
  return ids;
}

Rank Directory::original_of(Rank rank) const {
  const WorldEntry& entry = world(world_of(rank));
  if (entry.order == nullptr) return rank;
  Rank index = rank - entry.first;
  for (const RankRun& run : entry.order->like) {
    if (index < run.count) return run.first + index;
    index -= run.count;
  }
  return rank;
}

std::vector<Rank> Directory::ranks_of(WorldId id, MachineId machine) const {
  std::vector<Rank> found;
  for (Rank rank = world(id).first; rank < world(id).end; ++rank) {
    if (machine_of(rank) == machine) found.push_back(rank);
  }
  return found;
}

bool Directory::can_add(const WorldStart& start) const {
  const auto is_known = [this](RankRun run) {
    return std::uint64_t{run.first} + run.count <= ranks();
  };
  if (start.order &&
      (start.order->asker >= ranks() || !std::ranges::all_of(start.order->like, is_known))) {
    return false;
  }
  std::uint64_t size = 0;
  for (const SlotRun& run : start.slots) {
    const std::uint64_t end = std::uint64_t{number_of(run.first)} + run.count;
    if (run.machine >= machines() || end > machine(run.machine).slots) return false;
    size += run.count;
  }
  return size > 0 && size <= kMostRanks - ranks() &&
         (!start.parent || (has(*start.parent) && !is_forgotten(*start.parent)));
}

// The world comes first, so that a reader who sees a rank finds its world.
WorldId Directory::add_world(const WorldStart& start,
                             const std::function<void(WorldId)>& make_room) {
  const WorldId id{static_cast<std::uint32_t>(worlds())};
  worlds_.grow_to(worlds() + 1, [&](std::size_t, WorldEntry& entry) {
    entry.first = entry.end = static_cast<Rank>(ranks_.size());
    for (const SlotRun& run : start.slots) entry.end += run.count;
    entry.family = start.parent ? world(*start.parent).family : id;
    entry.token = start.token;
    if (start.order) entry.order = &orders_.emplace_back(*start.order);
    entry.is_kept = true;
    ++(start.parent ? worlds_[number_of(entry.family)] : entry).running_in_family;
  });
  for_each_place(start, [&](Place place) { add_rank(place, id); });
  if (make_room) make_room(id);
  published_.store(ranks_.size(), std::memory_order_release);
  return id;
}

void Directory::add_machine(const MachineEntry& entry) {
  stages_.grow_to(machines() + 1);
  is_aside_.grow_to(machines() + 1);
  machines_.push_back(entry);
}

void Directory::end_world(WorldId id) {
  worlds_[number_of(id)].has_ended = true;
  --worlds_[number_of(world(id).family)].running_in_family;
}

Erasure Directory::erase_world(WorldId id) {
  invariant(is_forgotten(id) && world(id).is_kept, "a world is erased once, after its family");
  const std::lock_guard lock(gaps_mutex_);
  const Erasure erased = rank_gaps_.add(world(id).first, world(id).end);
  ranks_.erase(erased, [](RankEntry& entry) { entry.next_machine = 0; });
  worlds_.erase(world_gaps_.add(number_of(id), number_of(id) + 1),
                [](WorldEntry& entry) { entry.is_kept = false; });
  return erased;
}

void Directory::skip_to(WorldId world, Rank rank) {
  if (number_of(world) <= worlds()) return;
  const std::lock_guard lock(gaps_mutex_);
  world_gaps_.add(static_cast<std::uint32_t>(worlds()), number_of(world));
  rank_gaps_.add(static_cast<Rank>(ranks()), rank);
  worlds_.skip_to(number_of(world));
  ranks_.skip_to(rank);
  skipped_to_ = rank;
}

void Directory::change_seat(MachineId id, std::size_t machines) {
  const bool is_return = is_aside_[id].exchange(!is_aside(id));
  const std::uint32_t before = seat_changes() == 0 ? 0 : seat_changes_[seat_changes() - 1].returns;
  seat_changes_.push_back(
      {id, static_cast<std::uint32_t>(machines), before + (is_return ? 1 : 0), is_return});
}

}  // namespace tidelock
