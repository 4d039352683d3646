// What a machine tells the whole job about its own ranks: pauses, and waits as spares.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

using wire::RankNews;

void Machine::announce_pause(LocalRank& rank, bool paused) {
  if (paused == (rank.pauses % 2 == 1)) return;
  tell_membership(&Membership::announce_rank_news,
                  RankNews{RankNews::kPaused, rank.rank, ++rank.pauses});
}

// Spares must not wait for a rank that has finalized. No other job needs to hear of each.
void Machine::announce_finalized() {
  for (LocalRank& rank : locals_) {
    if (!job_has_spares_ || !rank.finalized || std::exchange(rank.finalized_announced, true))
      continue;
    tell_membership(&Membership::announce_rank_news, RankNews{RankNews::kFinalized, rank.rank, 1});
  }
}

void Machine::rank_news(const RankNews& news) {
  post([=, this] {
    tell_all(news);
    if (news.topic != RankNews::kPaused && !std::exchange(job_has_spares_, true))
      announce_finalized();
  });
}

}  // namespace tidelock::protocol
