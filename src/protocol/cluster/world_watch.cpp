#include "protocol/cluster/world_watch.hpp"

namespace tidelock::protocol::cluster {

WorldWatch::WorldWatch(const Directory& directory, WorldId world, MachineId self)
    : judge(directory, world, self),
      self_(self),
      is_first_(world == kFirstWorld),
      bystanders_(~judge.has_ranks()) {
  if (is_first_) bystanders_.reset();
}

MachineSet WorldWatch::missing(const Roster& roster) const {
  return ~(judge.progress().ended | roster.final() | bystanders_);
}

void WorldWatch::grow(std::size_t machines) {
  judge.grow(machines);
  bystanders_.resize(machines, !is_first_);
}

void WorldWatch::rank_failed(const RankEnd& end) {
  end.finalizing ? judge.note_late_end(end) : judge.note_rank_end(end);
}

void WorldWatch::announce_failures(Gossip& gossip, Time now) {
  std::erase_if(unannounced_, [&](const RankEnd& end) {
    if (!judge.is_failure(end)) return false;
    const auto how = std::uint64_t{end.called_off} << 33 | std::uint64_t{end.finalizing} << 32 |
                     static_cast<std::uint32_t>(end.wait_status);
    gossip.learn({NewsItem::Kind::kRankFailed, end.rank, how, end.owed}, now);
    return true;
  });
}

void WorldWatch::follow(const Gossip& gossip, Time now) {
  const Roster& roster = gossip.roster();
  if (!loss_clock_ && judge.fatal_loss(roster.final(), roster.crashed())) {
    loss_clock_ = gossip.detector().shared_clock(now);
  }
  all_finalized_ |=
      (judge.progress().finalized | roster.final() | roster.cut_off() | bystanders_).all();
}

// Only with word from every reachable machine that was sent after the grace: a handler that was
// set behind a short cut must count.
std::optional<Verdict> WorldWatch::overdue_loss(const Gossip& gossip, Time now) const {
  const Roster& roster = gossip.roster();
  const WorldProgress& progress = judge.progress();
  if (!loss_clock_ || progress.tolerant) return std::nullopt;
  if (!roster.has_majority() && roster.cut_off().none()) return std::nullopt;
  // A program that has yet to communicate may be reading its input, and set its handler afterwards.
  const bool is_starting =
      (progress.initialized || progress.has_mpi_program) && !progress.communicates;
  const Time due = *loss_clock_ + (is_starting ? roster.expel_after() : timing::kHandlerGrace);
  bool is_due = gossip.detector().shared_clock(now) >= due;
  for_each_machine((roster.live() - bystanders_).reset(self_), [&](MachineId machine) {
    is_due &= gossip.detector().known_until(machine) >= due;
  });
  return is_due ? judge.fatal_loss(roster.final(), roster.crashed()) : std::nullopt;
}

}  // namespace tidelock::protocol::cluster
