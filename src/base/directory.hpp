// The machines, ranks and worlds that a job has had, as far as one machine knows. They are added in
// the same order on every machine, so an id means the same everywhere and for ever.
//
// Old attempts of teams are erased. Their ids stay taken: such a rank is on no machine, and its
// world has ended and is forgotten.
//
// Any thread may read it without a lock. It changes only under the lock of Membership.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "base/gaps.hpp"
#include "base/job.hpp"

namespace tidelock {

// What the directory gives for an erased rank.
inline constexpr MachineId kNowhere = UINT32_MAX;
inline constexpr WorldId kErasedWorld{UINT32_MAX};

// Consecutive slots of one machine.
struct SlotRun {
  MachineId machine = 0;
  SlotId first{};
  std::uint32_t count = 0;
};

// Adds a slot, to the last run if it follows that.
void add_place(std::vector<SlotRun>& runs, Place place);

// Consecutive ranks.
struct RankRun {
  Rank first = 0;
  std::uint32_t count = 0;
};

// Which rank asked for a world, and what the world's ranks run.
struct WorldOrder {
  Rank asker = 0;
  std::vector<RankRun> like;        // its first ranks run the programs of these
  std::vector<std::byte> commands;  // and the rest these: see wire::Command

  void add_like(Rank rank);
};

// A world that is yet to be added.
struct WorldStart {
  // Chosen by whoever asks for it. At most one world is started for each, and none for zero.
  std::uint64_t token = 0;
  // A world with whose ranks it will communicate. Without one it begins a family of its own.
  std::optional<WorldId> parent;
  std::vector<SlotRun> slots;  // in the order of its ranks
  // If not zero, it takes only the first so many of the slots that no rival has taken.
  Rank size = 0;
  std::optional<WorldOrder> order;
};

// Calls visit(Place) for each slot.
template <class Visit>
void for_each_place(const WorldStart& start, Visit visit) {
  for (const SlotRun& run : start.slots) {
    for (std::uint32_t i = 0; i < run.count; ++i) {
      visit(Place{run.machine, SlotId{number_of(run.first) + i}});
    }
  }
}

struct WorldEntry {
  Rank first = 0;
  Rank end = 0;
  // Worlds that may communicate are a family, which goes by the id of its oldest. Its ranks hear of
  // each other's failures and revocations, and of no others.
  WorldId family{};
  std::uint64_t token = 0;
  const WorldOrder* order = nullptr;  // if a rank asked for it
  std::atomic<bool> is_kept = false;  // and not erased
  std::atomic<bool> has_ended = false;
  std::atomic<std::uint32_t> running_in_family = 0;  // worlds; kept in the entry of the oldest
};

// Each machine has a seat in the lines by which checkpoints find their registrars. One that is
// silent may be set aside, and so lose its seat for good. It gets a new one when it returns.
struct SeatChange {
  MachineId machine = 0;
  std::uint32_t machines = 0;  // that the job had had by then
  std::uint32_t returns = 0;   // likewise, with this one
  bool is_return = false;
};

class Directory {
 public:
  // Begins with the machines and the first world of `start`, which must outlive this.
  explicit Directory(const Job& start);

  const Job& start() const { return start_; }

  std::size_t machines() const { return machines_.size(); }
  const MachineEntry& machine(MachineId id) const { return machines_[id]; }
  // A machine that was added has no vote, and gets no rank or checkpoint, until it has joined.
  bool has_joined(MachineId id) const { return stages_[id] != Stage::kAdded; }
  bool has_retired(MachineId id) const { return stages_[id] == Stage::kRetired; }

  std::uint32_t seat_changes() const { return static_cast<std::uint32_t>(seat_changes_.size()); }
  const SeatChange& seat_change(std::uint32_t index) const { return seat_changes_[index]; }
  // It has been set aside, and has not returned. It may have failed since.
  bool is_aside(MachineId id) const { return is_aside_[id]; }

  std::size_t ranks() const { return published_.load(std::memory_order_acquire); }
  // With those of a world for which room is being made.
  std::size_t ranks_to_come() const { return ranks_.size(); }
  Place place_of(Rank rank) const { return {machine_of(rank), slot_of(rank)}; }
  MachineId machine_of(Rank rank) const {
    return ranks_[rank].next_machine.load(std::memory_order_relaxed) - 1;
  }
  SlotId slot_of(Rank rank) const { return ranks_[rank].slot; }
  // Takes any number, such as one from a record.
  bool is_on(Rank rank, MachineId id) const { return rank < ranks() && machine_of(rank) == id; }
  WorldId world_of(Rank rank) const;
  // Those that are not erased.
  std::vector<Rank> ranks_between(Rank first, Rank end) const;
  // No rank before this one is yet to be added to the tables of others: see skip_to().
  Rank skipped_to() const { return skipped_to_; }
  WorldId family_of(Rank rank) const { return world(world_of(rank)).family; }
  WorldRank world_rank_of(Rank rank) const { return WorldRank{rank - world(world_of(rank)).first}; }
  // The first rank that ran its program: itself, unless it was started like another.
  Rank original_of(Rank rank) const;

  std::size_t worlds() const { return worlds_.size(); }
  bool has(WorldId id) const { return number_of(id) < worlds(); }
  const WorldEntry& world(WorldId id) const;
  std::vector<WorldId> kept_worlds() const;
  // Those on one machine.
  std::vector<Rank> ranks_of(WorldId id, MachineId machine) const;
  // Every world of its family has ended. So nobody is left who could need any news of it.
  bool is_forgotten(WorldId id) const { return world(world(id).family).running_in_family == 0; }

  // Whether it has ranks, and its slots and a family to join exist. The slots may be in use.
  bool can_add(const WorldStart& start) const;
  // Its ranks are counted only after `make_room`, so a thread that sees one finds it in every
  // table.
  WorldId add_world(const WorldStart& start, const std::function<void(WorldId)>& make_room = {});
  void end_world(WorldId id);
  // It must be forgotten. Other tables by rank should follow the result.
  Erasure erase_world(WorldId id);
  // For a new machine. The next world gets these ids, and those in between count as erased.
  void skip_to(WorldId world, Rank rank);
  void add_machine(const MachineEntry& entry);
  void note_joined(MachineId id) { stages_[id] = Stage::kJoined; }
  void note_retired(MachineId id) { stages_[id] = Stage::kRetired; }
  // One that is aside returns, and any other is set aside.
  void change_seat(MachineId id, std::size_t machines);

 private:
  enum class Stage : std::uint8_t { kAdded, kJoined, kRetired };

  struct RankEntry {
    std::atomic<MachineId> next_machine;  // after its own, so that zero is for an erased one
    SlotId slot;
    std::atomic<WorldId> world;
  };

  void add_rank(Place place, WorldId world);

  const Job& start_;
  Table<MachineEntry> machines_;
  Table<std::atomic<Stage>> stages_;
  Table<std::atomic<bool>> is_aside_;
  Table<SeatChange> seat_changes_;
  SparseTable<RankEntry> ranks_;
  SparseTable<WorldEntry> worlds_;
  std::deque<WorldOrder> orders_;
  std::atomic<Rank> skipped_to_ = 0;
  mutable std::mutex gaps_mutex_;
  Gaps rank_gaps_;
  Gaps world_gaps_;
  std::atomic<std::size_t> published_ = start_.machine_of.size();  // of the ranks
};

}  // namespace tidelock
