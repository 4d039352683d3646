// How a machine takes the news that a rank has failed. The rank is fenced at once. Local ranks are
// told once its last records have come, so that they have its messages and exact reports. If those
// are long in coming, its locks and windows are given up first.
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::follow_failure(const RankEnd& end) {
  data_.fences().fence_off_rank(turn_, end.rank);
  const bool is_owed = (end.owed & RankEnd::bit_of(self_)) != 0;
  is_owed&& directory_.machine_of(end.rank) != self_ ? await_final_records(end.rank)
                                                     : tell_failure(end.rank);
  const bool is_news = !is_ensemble() || (directory_.is_on(end.rank, self_) &&
                                          worlds_.contains(directory_.world_of(end.rank)) &&
                                          !local(end.rank).dismissed);
  if (!end.finalizing && is_news) host_.rank_failed(end);
  if (!end.finalizing && !is_ensemble()) stores_.pacer().note_lost_rank(running());
}

void Machine::round_due() {
  post([this] {
    data_.ends().count_round([this](const wire::End& end) {
      const auto subject = static_cast<std::uint32_t>(end.subject);
      return end.of == wire::End::Of::kRank ? failed_.contains(subject) : is_final(state(subject));
    });
    stores_.when_lists_rest([this] { tell_membership(&Membership::join_round); });
  });
}

void Machine::end_passed_on(const wire::End& end) {
  if (end.of == wire::End::Of::kRank)
    post([=, this] { await_gossip(static_cast<Rank>(end.subject)); });
}

// An End leaves before the gossip does, and only the gossip says how the rank died. A rank that was
// told sooner could end the job with an error of its own, which would hide the cause.
void Machine::await_gossip(Rank rank) {
  const Time until = running() + timing::kFinalRecordsLimit + timing::kPendingFailureLimit;
  if (failed_.contains(rank) || is_forgotten(rank)) return;
  pending_failures_.try_emplace(rank, PendingFailure{until});
}

// Another machine has had the End, and has waited for the gossip in vain.
void Machine::death_unannounced(Rank rank) {
  if (directory_.is_on(rank, self_)) return;
  post([=, this] {
    data_.fences().fence_off_rank(turn_, rank);
    await_gossip(rank);
    if (const auto found = pending_failures_.find(rank); found != pending_failures_.end())
      found->second.overdue_elsewhere = true;
  });
}

void Machine::await_final_records(Rank rank) {
  if (heard_out_.contains(rank) || failed_.contains(rank) || is_forgotten(rank))
    return tell_failure(rank);
  const Time until = running() + timing::kPendingFailureLimit;
  PendingFailure& pending =
      pending_failures_.try_emplace(rank, PendingFailure{until}).first->second;
  pending.until = std::min(pending.until, until);
  pending.announced = true;
}

void Machine::final_records_came(Rank rank) {
  post([=, this] {
    if (!is_forgotten(rank)) heard_out_.insert(rank);
    const auto found = pending_failures_.find(rank);
    if (found != pending_failures_.end() && found->second.announced) tell_failure(rank);
  });
}

bool Machine::note_failure(Rank rank) {
  if (is_forgotten(rank) || !failed_.insert(rank)) return false;
  host_.write_fate(rank, wire::Fate::kFailed, ++failures_[directory_.family_of(rank)]);
  return true;
}

void Machine::tell_failure(Rank rank) {
  pending_failures_.erase(rank);
  revocations_.rank_failed(rank);
  if (!note_failure(rank)) return;
  const WorldId family = directory_.family_of(rank);
  tell_family(family, wire::Fates{wire::Fate::kFailed, failures_.at(family)});
}

// Of the ranks from `first` on whose machines have failed. One record tells a rank of them all.
void Machine::tell_failures_with_machines(Rank first) {
  std::set<WorldId> families;
  for (const Rank rank : directory_.ranks_between(first, ranks_known_)) {
    const MachineId home = directory_.machine_of(rank);
    if (home != self_ && is_final(peers_[home].state) && note_failure(rank))
      families.insert(directory_.family_of(rank));
  }
  for (const WorldId family : families)
    tell_family(family, wire::Fates{wire::Fate::kFailed, failures_.at(family)});
}

// A path that stays cut must not keep a dead rank's locks. Its messages may come for as long as the
// two machines have not parted.
void Machine::tick_pending_failures() {
  for (auto place = pending_failures_.begin(); place != pending_failures_.end();) {
    const Rank rank = place->first;
    PendingFailure& pending = place++->second;
    const MachineState home = peers_[directory_.machine_of(rank)].state;
    const bool is_hopeless = pending.overdue_elsewhere && home != MachineState::kLive;
    if (running() < pending.until && !is_hopeless && !pending.lost) continue;
    if (!std::exchange(pending.lost, true)) {
      if (!pending.announced) tell_membership(&Membership::pass_on_death, rank);
      data_.ranks().each_server(turn_,
                                [&](Server& server) { server.origin_lost(rank, Cause::kFailed); });
      tell_family(directory_.family_of(rank), wire::RankLost{rank});
    }
    const bool has_parted = is_parted(home) || is_final(peers_[self_].state);
    if (heard_out_.contains(rank) || has_parted) tell_failure(rank);
  }
}

}  // namespace tidelock::protocol
