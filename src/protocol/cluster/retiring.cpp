// A machine that has no work left asks for a view that removes it. It may be the only one to know
// that the view was decided, so it stays until its neighbours have it.
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

constexpr int kStrangersAsked = 8;  // in each announcement

// Its vote may be needed to expel a silent machine, and the news of its ranks must outlive it.
void Gossip::wish_to_retire(bool wanted) {
  wishes().retirements.clear();
  if (!wanted ||
      !views_.can_do_without(MachineSet(views_.members().size()).set(self_), roster_.reachable()))
    return;
  if (retirement_.shared_news != news_.logged() && !retirement_.was_wished) return;
  wishes().retirements.push_back(self_);
  retirement_.was_wished = true;
}

void Gossip::receive_in_retirement(MachineId from, const Datagram& datagram) {
  if (datagram.view && datagram.view->removed[self_]) retirement_.aware.insert(from);
  if (datagram.notice) retirement_.aware.insert(from);  // its job is over, and it takes no view
  if (datagram.heartbeat) send_views_after(datagram.heartbeat->view, from);
  if (datagram.parting) send(from, {.view = view()});
  if (!datagram.view) return;
  for_each_machine(datagram.view->removed, [&](MachineId gone) { retirement_.aware.insert(gone); });
}

// A machine that knows of the retirement answers a parting with its view. The neighbours may all
// have retired since, which only other machines can tell.
void Gossip::announce_retirement(Time now) {
  if (now < retirement_.announce_at) return;
  const bool is_first = retirement_.announce_at == Time::min();
  retirement_.announce_at = now + timing::kVerdictSpread;
  std::set<MachineId> asked(overlay_.neighbours().begin(), overlay_.neighbours().end());
  const MachineSet& members = views_.members();
  for (int left = is_first || members.none() ? 0 : kStrangersAsked; left > 0; --left) {
    const auto next = members.find_next(retirement_.last_asked);
    retirement_.last_asked =
        static_cast<MachineId>(next != MachineSet::npos ? next : members.find_first());
    if (retirement_.last_asked != self_) asked.insert(retirement_.last_asked);
  }
  for (const MachineId to : asked)
    send(to, {.view = view(), .progress = owner_.progress, .parting = Parting{}});
}

std::vector<MachineId> Gossip::unaware_of_retirement() const {
  std::vector<MachineId> found = overlay_.neighbours();
  std::erase_if(found, [this](MachineId each) { return retirement_.aware.contains(each); });
  return found;
}

}  // namespace tidelock::protocol::cluster
