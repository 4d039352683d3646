#include "protocol/data/leases.hpp"

namespace tidelock::protocol::data {

bool Leases::leased(Turn& turn, Rank origin, Rank target) {
  if (context_.is_local(origin))
    return !context_.expelled;  // whose ranks have been told that their epochs are over
  SharedLink* shared = links_.open(links_.from(origin));
  if (shared == nullptr) return false;
  turn.start_writing(shared->mutex);
  // A local rank may have run a later epoch since the clock was last read.
  if (may_act(*shared, turn.now = context_.clock.now())) return true;
  if (!shared->link) return false;
  shared->to_retry.insert(target);
  shared->link->probe(turn.now);
  if (shared->link->frame_due()) shared->mark(turn);
  return false;
}

Time Leases::wanted_at(Turn& turn, Rank origin, Rank target, Time needed) {
  if (context_.is_local(origin)) return needed;
  SharedLink* shared = links_.open(links_.from(origin));
  if (shared == nullptr) return kLongAgo;
  turn.start_writing(shared->mutex);
  if (!shared->link) return kLongAgo;
  Link& link = *shared->link;
  // An echo that came with a new link generation vouches for no epoch of the old one.
  const std::uint32_t link_generation = shared->reclaimed_link_generation;
  Time echo = link_generation == link.peer_link_generation() ? link.echo() : kLongAgo;
  if (echo < needed)
    echo = std::max(echo, context_.peers[shared->id.peer].echo.within(link_generation));
  if (echo < needed) {
    shared->to_retry.insert(target);
    link.ask_for_echo(needed);
    if (link.frame_due()) shared->mark(turn);
  }
  return echo;
}

void Leases::depend_on(Turn& turn, Rank origin, Rank target) {
  const LinkId id = links_.between(origin, target);
  if (id.peer == context_.self || links_.open(id) == nullptr) return;
  bool is_silent = !context_.is_live(id.peer);
  links_.with_link(turn, id, [&](Link& link) {
    is_silent |= link.stalled_since().has_value();
    link.check(turn.now);
  });
  if (is_silent) context_.control.silent_machine_awaited(id.peer);
}

Time Leases::stuck_for(Turn& turn, MachineId peer) {
  Time longest{};
  if (peer == context_.self || peer == kNowhere || !context_.is_live(peer)) return longest;
  links_.each_link(turn, peer, [&](Link& link) {
    if (const auto since = link.stuck_since())
      longest = std::max(longest, turn.now.running - *since);
  });
  return longest;
}

bool Leases::start_link_generation(Turn& turn, MachineId peer, std::uint32_t link_generation) {
  const std::vector<SharedLink*> old = links_.to(peer);
  const auto each_old = [&](const std::function<void(Link&)>& action) {
    for (const SharedLink* shared : old) links_.with_link(turn, shared->id, action);
  };
  bool promised = false;
  each_old([&](Link& link) {
    link.withhold_promises(true);
    promised |= link.promised(turn.now = context_.clock.now());
  });
  // A link that was opened meanwhile may have made a promise too.
  if (promised || !links_.set_generation(peer, link_generation, old.size())) return false;
  context_.peers[peer].given_up = true;
  if (is_parted(context_.state(peer))) return true;  // its links make no promise again
  each_old([&](Link& link) { link.start_link_generation(link_generation, turn.now); });
  return true;
}

}  // namespace tidelock::protocol::data
