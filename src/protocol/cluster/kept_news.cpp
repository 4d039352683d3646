// Which news a machine keeps for later ranks and machines, and how it drops the rest.
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// News of machines counts as the first world's, which lasts as long as the job.
WorldId Gossip::family_of(const NewsItem& item) const {
  using enum NewsItem::Kind;
  if (item.kind == kRankFailed || item.kind == kRank) return directory_.family_of(item.subject);
  return item.kind == kRevoked ? WorldId{item.subject} : kFirstWorld;
}

bool Gossip::is_obsolete(const NewsItem& item) const {
  if (health::Account::takes(item)) return health_.is_superseded(item);
  if (item.kind == NewsItem::Kind::kEstablished)
    return Seats{item.subject + 1, item.version} < established_;
  if (item.kind == NewsItem::Kind::kWorld) return directory_.world(WorldId{item.subject}).has_ended;
  if (item.kind == NewsItem::Kind::kEvicted || item.kind == NewsItem::Kind::kLeft ||
      item.kind == NewsItem::Kind::kUnannounced) {
    return directory_.world(directory_.world_of(item.subject)).has_ended;
  }
  return directory_.is_forgotten(family_of(item));
}

// A long job has many failures, and they go only with their family.
void Gossip::forget_news() {
  news_.forget_if(std::bind_front(&Gossip::is_obsolete, this), NewsItem::Kind::kRankFailed);
}

void Gossip::forget_failures(const std::vector<WorldEnd>& ends) {
  const auto ends_family = [this](const WorldEnd& end) {
    return directory_.has(end.world) && directory_.is_forgotten(end.world);
  };
  if (std::ranges::any_of(ends, ends_family))
    news_.forget_if(std::bind_front(&Gossip::is_obsolete, this));
}

EarlierNews Gossip::news_of(WorldId family) const {
  EarlierNews found;
  for (const auto& [item, entry] : news_.items_of(NewsItem::Kind::kRevoked)) {
    const auto revocation = wire::Revocation::decode(item.report);
    if (revocation && family_of(item) == family) found.revoked.push_back(*revocation);
  }
  for (const auto& [item, entry] : news_.items_of(NewsItem::Kind::kRank)) {
    const wire::RankNews news{item.detail, item.subject, item.version};
    if (news.topic == wire::RankNews::kPaused && family_of(item) == family)
      found.ranks.push_back(news);
  }
  return found;
}

std::vector<wire::RankNews> Gossip::news_on(std::uint64_t topic) const {
  std::vector<wire::RankNews> found;
  for (const auto& [item, entry] : news_.items_of(NewsItem::Kind::kRank)) {
    if (item.detail == topic) found.push_back({topic, item.subject, item.version});
  }
  return found;
}

// Whether it matters only to the machines and ranks that there are now.
bool Gossip::is_passing(const NewsItem& item) const {
  using enum NewsItem::Kind;
  const MachineSet& failed = roster_.final();
  if (item.kind == kRevoked) {
    const auto revocation = wire::Revocation::decode(item.report);
    return !revocation || revocation->head.owner != 0;
  }
  if (item.kind == kStall || item.kind == kCleared)
    return failed[item.subject] || failed[item.detail >> 32];
  if (item.kind == kRankFailed || item.kind == kUnannounced)
    return failed[directory_.machine_of(item.subject)];
  if (item.kind != kRank) return false;
  const wire::RankNews news{item.detail, item.subject, item.version};
  return (news.must_be_followed() && news.version == wire::RankNews::kLastVersion) ||
         failed[directory_.machine_of(item.subject)] || news_.has(kRankFailed, item.subject);
}

void Gossip::join_round(Time now) {
  news_.count_round([this](const NewsItem& item) { return is_passing(item); });
  for (Amendment& each : amendments_) ++each.rounds;
  std::erase_if(amendments_, [](const Amendment& each) { return each.rounds >= kRoundsToSpread; });
  count_calm_round(now);
  rounds_.join(roster_.final());
}

void Gossip::receive_round(MachineId from, const Round& round) {
  if (round.number < rounds_.number()) return send_round(from);
  if (round.view == followed_view_ && news_.received_from(from) >= round.news_logged)
    rounds_.receive(round, roster_.final());
}

// Behind every other heartbeat, and not while the round must wait for a silent machine.
void Gossip::spread_round(MachineId to) {
  rounds_.end_if_all_joined(roster_.final());
  if (rounds_.joined().any() && (roster_.live() | roster_.final()).all() && random_() % 2 == 0)
    send_round(to);
}

void Gossip::send_round(MachineId to) {
  rounds_.end_if_all_joined(roster_.final());
  send(to, {.round = Round{rounds_.number(), rounds_.joined(), followed_view_, news_.logged()}});
}

}  // namespace tidelock::protocol::cluster
