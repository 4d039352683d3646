// Who may save a name. It is kept and replicated with the name's list, and also while that is
// blank. See journal/who-may-save.md for the reasoning.
#pragma once

#include "wire/checkpoint.hpp"

namespace tidelock::protocol::checkpoint {

struct Tenure {
  // The name passes from a running team with its task. Otherwise it does so only by a save that the
  // program asked for, and to a team that goes on from that save. `edition` is the list's.
  bool yields_to(const wire::CheckpointClaim& claim, std::uint64_t edition) const {
    if (team == wire::kNoTeam || team == claim.team || team == claim.ended_team) return true;
    if (task != 0 && task == claim.task) return true;
    return is_offered == 0 && edition != replaced && edition != 0 && claim.seen == edition;
  }
  void grant(const wire::CheckpointClaim& claim, std::uint64_t edition) {
    *this = {claim.team,    claim.is_offer, claim.is_offer != 0 ? 0 : edition,
             dropped_queue, saved_after,    claim.task};
  }
  // A drop frees the name. If it is part of a queue's drop, that queue's holders lose it for good.
  void drop(const wire::CheckpointClaim& claim, bool stays_on_disk) {
    *this = {.dropped_queue = std::max(dropped_queue, claim.ends_queue != 0 ? claim.for_queue : 0),
             .saved_after = stays_on_disk ? saved_after : 0};
  }
  void note_save(const wire::CheckpointClaim& claim) {
    saved_after = std::max(saved_after, claim.after);
  }
  bool discards_save(const wire::CheckpointClaim& claim) const {
    return claim.held_from != 0 && claim.held_from <= dropped_queue;
  }
  // What it was meant for is gone, and others may have the name. A queue's own drop may have to be
  // repeated.
  bool discards_drop(const wire::CheckpointClaim& claim) const {
    const std::uint64_t gone = std::max(saved_after, claim.ends_queue != 0 ? 0 : dropped_queue);
    return claim.for_queue != 0 && claim.for_queue <= gone;
  }

  bool blank() const { return *this == Tenure{}; }
  bool operator==(const Tenure&) const = default;

  std::uint32_t team = wire::kNoTeam;
  std::uint32_t is_offered = 0;
  std::uint64_t replaced = 0;  // the edition before that team's save
  std::uint64_t dropped_queue = 0;
  std::uint64_t saved_after = 0;  // the name has been saved since the drop of all queues up to this
  std::uint64_t task = 0;         // as in the claim
};

}  // namespace tidelock::protocol::checkpoint
