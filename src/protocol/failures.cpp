// How a machine takes the news that a rank has failed. The rank is fenced at once. Local ranks are
// told once its last records have come, so that they have its messages and exact reports. If those
// are long in coming, its locks and windows are given up first.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::follow_failure(const RankEnd& end) {
  data_.fence_rank(turn_, end.rank);
  const bool is_owed = (end.owed & RankEnd::bit_of(self_)) != 0;
  is_owed&& job_.machine_of[end.rank] != self_ ? await_last_words(end.rank)
                                               : tell_failure(end.rank);
  if (!end.finalizing) host_.rank_failed(end);
}

void Machine::end_passed_on(const wire::End& end) {
  post([=, this] {
    if (end.of == wire::End::Of::kRank) await_gossip(static_cast<Rank>(end.subject));
    if (end.of == wire::End::Of::kWindow)
      tell_membership(&Membership::announce_revoked, end.subject);
  });
}

// An End leaves before the gossip does, and only the gossip says how the rank died. A rank that was
// told sooner could end the job with an error of its own, which would hide the cause.
void Machine::await_gossip(Rank rank) {
  const Time until = running() + timing::kLastWordsLimit + timing::kRumourLimit;
  if (!failed_[rank]) rumoured_.try_emplace(rank, Rumour{until});
}

void Machine::await_last_words(Rank rank) {
  if (heard_out_[rank] || failed_[rank]) return tell_failure(rank);
  const Time until = running() + timing::kRumourLimit;
  Rumour& rumour = rumoured_.try_emplace(rank, Rumour{until}).first->second;
  rumour.until = std::min(rumour.until, until);
  rumour.announced = true;
}

void Machine::last_words_came(Rank rank) {
  post([=, this] {
    heard_out_[rank] = true;
    const auto found = rumoured_.find(rank);
    if (found != rumoured_.end() && found->second.announced) tell_failure(rank);
  });
}

void Machine::tell_failure(Rank rank) {
  rumoured_.erase(rank);
  if (failed_[rank]) return;
  failed_[rank] = true;
  tell_all(wire::RankFailed{rank});
}

// A path that stays cut must not keep a dead rank's locks. Its messages may come for as long as the
// two machines have not parted.
void Machine::tick_rumours() {
  for (auto place = rumoured_.begin(); place != rumoured_.end();) {
    const Rank rank = place->first;
    Rumour& rumour = place++->second;
    if (running() < rumour.until) continue;
    if (!std::exchange(rumour.lost, true)) {
      data_.each_server(turn_, [&](Server& server) { server.origin_lost(rank, Cause::kFailed); });
      tell_all(wire::RankLost{rank});
    }
    const bool has_parted =
        is_parted(peers_[job_.machine_of[rank]].state) || is_final(peers_[self_].state);
    if (heard_out_[rank] || has_parted) tell_failure(rank);
  }
}

}  // namespace tidelock::protocol
