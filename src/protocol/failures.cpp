// How a machine takes the news that a rank has failed. The rank is fenced at once. Local ranks are
// told once its last records have come, so that they have its messages and exact reports.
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
    if (end.of == wire::End::Of::kRank) await_last_words(static_cast<Rank>(end.subject));
    if (end.of == wire::End::Of::kWindow)
      tell_membership(&Membership::announce_revoked, end.subject);
  });
}

void Machine::await_last_words(Rank rank) {
  if (heard_out_[rank]) return tell_failure(rank);
  if (!failed_[rank]) rumoured_.try_emplace(rank, running());
}

void Machine::last_words_came(Rank rank) {
  post([=, this] {
    heard_out_[rank] = true;
    if (rumoured_.contains(rank)) tell_failure(rank);
  });
}

void Machine::tell_failure(Rank rank) {
  rumoured_.erase(rank);
  if (failed_[rank]) return;
  failed_[rank] = true;
  tell_all(wire::RankFailed{rank});
}

// A path that stays cut must not keep a dead rank's locks.
void Machine::tick_rumours() {
  for (auto place = rumoured_.begin(); place != rumoured_.end();) {
    const auto [rank, since] = *place++;
    if (running() - since < timing::kRumourLimit) continue;
    data_.each_server(turn_,
                      [lost = rank](Server& server) { server.origin_lost(lost, Cause::kFailed); });
    tell_failure(rank);
  }
}

}  // namespace tidelock::protocol
