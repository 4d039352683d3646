// A machine joins in two views. The first adds it without a vote, and the member that asked for
// that tells it all that the job has decided and heard. It then asks for the second itself, which
// gives it its vote. So a machine that never comes up costs no majority.
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// A machine that is catching up has itself and all earlier ones in its directory already.
void Gossip::follow_machine_changes(const WorldChanges& changes, Time now) {
  const MachineSet& members = views_.members();
  std::size_t id = members.size() - changes.admissions.size();
  for (const Admission& admission : changes.admissions) {
    if (id++ < directory_.machines()) continue;
    owner_.add_machine(admission);
    grow(now);
    std::erase_if(wishes().admissions,
                  [&](const Admission& wish) { return wish.token == admission.token; });
  }
  for (const MachineId machine : changes.joins) {
    if (machine < members.size() && members[machine]) directory_.note_joined(machine);
  }
  if (directory_.has_joined(self_)) wishes().joins.clear();
  for (const MachineId machine : changes.retirements) {
    if (machine < members.size() && !members[machine]) directory_.note_retired(machine);
  }
}

void Gossip::grow(Time now) {
  const std::size_t machines = directory_.machines();
  detector_.grow(machines, now);
  stalls_.grow(machines);
  roster_.grow(machines);
  news_.grow(machines);
  overlay_.add(static_cast<MachineId>(machines - 1), roster_.final());
  overlay_.relink(roster_.final());
}

std::vector<Datagram> Gossip::welcome(MachineId machine) {
  std::vector<Datagram> parts;
  for (const View& amendment : amendments_) parts.push_back({.view = amendment});
  parts.push_back({.heartbeat = detector_.summary(), .view = view()});
  news_.start_over(machine);
  while (news_.has_unsent(machine)) parts.push_back({.news = next_news(machine)});
  parts.push_back({.progress = owner_.progress});
  return parts;
}

void Gossip::catch_up(MachineId from, const Datagram& datagram, Time now) {
  const std::size_t machines_then = views_.members().size();
  if (datagram.view && views_.receive(*datagram.view)) {
    View entered = *datagram.view;
    resize_all(machines_then, entered.removed, entered.crashed);
    followed_view_ = entered.number;
    follow_machine_changes(entered.changes, now);
    record(entered, now);
  }
  if (datagram.view && datagram.heartbeat) {
    detector_.start_from(*datagram.heartbeat, now);
    learn_crashes(datagram.view->crashed, now);
    follow_removals(now);
  }
  if (datagram.news) receive_news(from, *datagram.news, now);
}

}  // namespace tidelock::protocol::cluster
