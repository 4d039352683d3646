// What a machine tells the whole job about ranks: pauses, lost locks, and waits as spares.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

using wire::RankNews;

void Machine::announce_pause(LocalRank& rank, bool paused) {
  if (paused == (rank.pauses % 2 == 1)) return;
  ++pauses_;
  mirrors_.rank_changed(turn_, rank.rank,
                        paused ? wire::Condition::kPaused : wire::Condition::kRunning);
  tell_membership(&Membership::announce_rank_news,
                  RankNews{RankNews::kPaused, rank.rank, ++rank.pauses});
}

// A stream that works keeps this machine live there, even while no gossip gets through.
void Machine::repeat_pauses(MachineId to) {
  const auto lacks_gossip = [&](const Membership& all) { return all.lacks_gossip(to, running()); };
  if (peers_[to].pauses_told == pauses_ || !ask_membership(lacks_gossip)) return;
  peers_[to].pauses_told = pauses_;
  each_local([&](const LocalRank& rank) {
    if (rank.pauses == 0) return;
    data_.links().tell_engine(turn_, to, RankNews{RankNews::kPaused, rank.rank, rank.pauses});
  });
}

// The holder may be cut off from this machine alone. If this one then fails, only the others can
// tell it that its lock did not end with the target, and so that it must change no file.
void Machine::announce_lost_lock(const LockEvent& event) {
  if (event.far_shared == 0 || event.cause == Cause::kFailed) return;
  tell_membership(&Membership::announce_rank_news, RankNews{RankNews::kLostSharedLock, event.origin,
                                                            RankNews::of_epoch(event.far_shared)});
}

// Spares must not wait for a rank that has finalized. No other job needs to hear of each.
void Machine::announce_finalized() {
  if (!job_has_spares_) return;
  each_local([this](LocalRank& rank) {
    if (!rank.finalized || std::exchange(rank.finalized_announced, true)) return;
    tell_membership(&Membership::announce_rank_news, RankNews{RankNews::kFinalized, rank.rank, 1});
  });
}

void Machine::rank_news(const RankNews& news) {
  post([=, this] {
    if (news.topic == RankNews::kPaused) return tell_family(directory_.family_of(news.rank), news);
    if (news.topic == RankNews::kLostSharedLock) {
      if (news.rank < ranks_known_ && directory_.is_on(news.rank, self_))
        data_.router().tell(turn_, news.rank, news);
      return;
    }
    if (news.topic != RankNews::kFinalized) {
      tell_followers(news.topic, news);
    } else if (finalized_.insert(news.rank)) {
      host_.write_fate(news.rank, wire::Fate::kFinalized, finalized_.size());
    }
    if (!std::exchange(job_has_spares_, true)) announce_finalized();
  });
}

void Machine::follow_topic(Rank rank, const wire::Follow& follow) {
  if (follow.begins == 0) {
    followers_.erase({follow.topic, rank});
    return;
  }
  followers_.emplace(follow.topic, rank);
  if (follow.topic == RankNews::kFinalized) {
    data_.router().tell(turn_, rank, wire::Fates{wire::Fate::kFinalized, finalized_told_});
  } else {
    const auto so_far = [&](const Membership& all) { return all.news_on(follow.topic); };
    for (const RankNews& news : ask_membership(so_far)) data_.router().tell(turn_, rank, news);
  }
  data_.router().tell(turn_, rank, follow);
}

// Once a tick, since all the ranks of a job may finalize together.
void Machine::tell_finalized() {
  if (std::exchange(finalized_told_, finalized_.size()) == finalized_.size()) return;
  tell_followers(RankNews::kFinalized, wire::Fates{wire::Fate::kFinalized, finalized_told_});
}

}  // namespace tidelock::protocol
