// Who may save a name. It is kept and replicated with the name's list, and also while that is
// blank. See journal/who-may-save.md for the reasoning.
#pragma once

#include "wire/checkpoint.hpp"

namespace tidelock::protocol::checkpoint {

struct Tenure {
  // The name passes from a running team only by a save that the program asked for, and only to a
  // team that goes on from that save. `edition` is the list's.
  bool yields_to(const wire::CheckpointClaim& claim, std::uint64_t edition) const {
    if (team == wire::kNoTeam || team == claim.team || team == claim.ended_team) return true;
    return is_offered == 0 && edition != replaced && edition != 0 && claim.seen == edition;
  }
  void grant(const wire::CheckpointClaim& claim, std::uint64_t edition) {
    *this = {claim.team, claim.is_offer, claim.is_offer != 0 ? 0 : edition, dropped_queue,
             saving_queue};
  }
  // A drop frees the name. If it is part of a queue's drop, that queue's holders lose it for good.
  void drop(const wire::CheckpointClaim& claim, bool stays_on_disk) {
    *this = {.dropped_queue = std::max(dropped_queue, claim.queue),
             .saving_queue = stays_on_disk ? saving_queue : 0};
  }
  void note_save(const wire::CheckpointClaim& claim) {
    saving_queue = std::max(saving_queue, claim.queue);
  }
  bool discards_save(const wire::CheckpointClaim& claim) const {
    return claim.queue != 0 && claim.queue <= dropped_queue;
  }
  // What it was meant for is gone, and a later queue may have the name. In the drop of a done task,
  // `seen` is the number of that task's queue. A queue's own drop may have to be repeated.
  bool discards_drop(const wire::CheckpointClaim& claim) const {
    if (claim.queue != 0) return claim.queue < saving_queue;
    return claim.seen != 0 && (claim.seen <= dropped_queue || claim.seen < saving_queue);
  }

  bool blank() const { return *this == Tenure{}; }
  bool operator==(const Tenure&) const = default;

  std::uint32_t team = wire::kNoTeam;
  std::uint32_t is_offered = 0;
  std::uint64_t replaced = 0;  // the edition before that team's save
  std::uint64_t dropped_queue = 0;
  std::uint64_t saving_queue = 0;  // the latest whose holder has saved the name since its drop
};

}  // namespace tidelock::protocol::checkpoint
