// A machine that has no work left asks for a view that removes it. It may be the only one to know
// that the view was decided, so it stays until its neighbours have it.
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// Its vote may be needed to expel a silent machine, and the news of its ranks must outlive it.
void Gossip::wish_to_retire(bool wanted) {
  wishes().retirements.clear();
  retirement_.has_other_news = false;
  if (!wanted || roster_.reachable() != views_.members() || views_.electorate().count() < 2) return;
  Heartbeat own;
  news_.describe(own, self_);
  retirement_.has_other_news = own.news_digest != retirement_.shared_news;
  if (retirement_.has_other_news && !retirement_.was_wished) return;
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

// A machine that knows of the retirement answers a parting with its view.
void Gossip::announce_retirement(Time now) {
  if (now < retirement_.announce_at) return;
  retirement_.announce_at = now + timing::kVerdictSpread;
  for (const MachineId to : overlay_.neighbours()) {
    send(to, {.view = view(), .progress = owner_.progress, .parting = Parting{}});
  }
}

std::vector<MachineId> Gossip::unaware_of_retirement() const {
  std::vector<MachineId> found = overlay_.neighbours();
  std::erase_if(found, [this](MachineId each) { return retirement_.aware.contains(each); });
  return found;
}

}  // namespace tidelock::protocol::cluster
