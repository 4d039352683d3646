#include "protocol/cluster/doubts.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {
namespace {

bool may_end_ranks(const NewsItem& item) {
  return item.kind == NewsItem::Kind::kEvicted || item.kind == NewsItem::Kind::kWorld;
}

}  // namespace

void Doubts::screen(MachineId from, Datagram& datagram, Time now) {
  if (roster_.final()[from]) return;
  if (datagram.heartbeat) newest_view_ = std::max(newest_view_, datagram.heartbeat->view);
  // Others may have seen a little more of the silence, and an early expulsion needs no more.
  if (detector_.silent()[from] && (datagram.heartbeat || !since_.contains(from))) {
    since_[from] = detector_.shared_clock(now);
  }
  const auto doubt = since_.find(from);
  if (doubt == since_.end()) return;
  if (roster_.has_resigned() || is_up_to_date(from, doubt->second)) {
    since_.erase(doubt);
    return;
  }
  if (datagram.notice && datagram.notice->aborted) datagram.notice.reset();
  if (datagram.news && std::ranges::any_of(datagram.news->items, may_end_ranks))
    datagram.news.reset();
}

// The doubted one had no part in an expulsion for its silence, so it may count towards the
// majority.
bool Doubts::is_up_to_date(MachineId doubted, Time as_of) const {
  MachineSet heard(roster_.final().size());
  for_each_machine(roster_.live(), [&](MachineId machine) {
    heard[machine] = detector_.known_until(machine) > as_of;
  });
  return views_.view() >= newest_view_ &&
         views_.is_quorum(heard.set(self_).set(doubted), roster_.crashed());
}

}  // namespace tidelock::protocol::cluster
