// How a machine has a world make its last saves, before a move or a stop: see Muster.
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using checkpoint::Muster;
using checkpoint::MusterNote;
using checkpoint::Tally;

constexpr Time kLookEvery = 100ms;
constexpr Time kAwaitOutput = 25s;  // as long as the default grace

}  // namespace

void Machine::follow_musters() {
  if (running() < look_at_musters_at_) return;
  look_at_musters_at_ = running() + kLookEvery;
  const std::set<WorldId> movers = has_teams() ? choose_movers() : std::set<WorldId>{};
  for (auto& [id, world] : worlds_) {
    follow_muster(id, world);
    const Tally& tally = world.muster.tally();
    if (!tally.is_saved() || tally.has_stopped == 0) continue;
    if (movers.contains(id)) move_team(id);
    // It was warned for one of its hosts alone.
    if (has_teams() && world.attempt.is_warned && !world.attempt.is_killed &&
        ask_membership(std::mem_fn(&Membership::stop_state)).stage < StopStage::kSaving)
      doom_attempt(id);
  }
}

void Machine::follow_muster(WorldId id, LocalWorld& world) {
  checkpoint::Pacer& pacer = stores_.pacer();
  const bool is_to_end = pacer.is_stopping() || world.attempt.is_warned;
  const Muster::Wish wish = world.attempt.is_to_move ? Muster::Wish::kSummon
                            : is_to_end              ? Muster::Wish::kJoin
                                                     : Muster::Wish::kNone;
  const bool attends = world.muster.attends(wish, running());
  if (!std::exchange(world.attends_muster, attends) && !attends) return;
  const Tally& last = world.muster.tally();
  const bool is_saved = attends && last.is_unsaved == 0 && last.has_stopped != 0;
  world.saved_at = is_saved ? world.saved_at.value_or(running()) : std::optional<Time>();
  const bool awaits_output = running() - world.saved_at.value_or(running()) < kAwaitOutput;
  Tally own;
  for (const LocalRank& each : world.ranks) {
    own.is_finishing |= each.finalized;
    if (each.ended) continue;
    attends ? pacer.ask_to_save(each.rank) : pacer.let_stay(each.rank);
    host_.await_idleness(each.rank, is_saved);
    if (each.finalized) continue;
    own.merge(pacer.tally(each.rank));
    own.is_busy |= awaits_output && each.attached && !host_.is_idle(each.rank);
  }
  const WorldEntry& entry = directory_.world(id);
  std::set<MachineId> all;
  for (Rank rank = entry.first; rank < entry.end; ++rank) all.insert(directory_.machine_of(rank));
  std::vector machines(all.begin(), all.end());
  std::erase_if(machines, [this](MachineId each) { return is_parted(state(each)); });
  for (auto [to, note] : world.muster.look(self_, machines, own, running())) {
    note.world = id;
    host_.send_datagram(to, wire::bytes_of(note));
  }
  // The ranks of another world may need these too.
  const bool is_alone = directory_.world(entry.family).running_in_family <= 1;
  for (const LocalRank& each : world.ranks)
    pacer.note_tally(each.rank, is_alone ? world.muster.tally() : Tally::unknown());
}

bool Machine::take_muster_note(MachineId from, Bytes datagram) {
  const auto note = wire::take<MusterNote>(datagram);
  if (!note || note->mark != MusterNote::kMark) return false;
  post([=, this] {
    if (const auto world = worlds_.find(note->world); world != worlds_.end())
      world->second.muster.receive(from, *note, running());
  });
  return true;
}

}  // namespace tidelock::protocol
