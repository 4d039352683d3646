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

Welcome Gossip::welcome(MachineId machine) {
  Welcome whole{self_};
  const auto add = [&](const Datagram& part) { whole.parts.push_back(encode(part)); };
  for (const Amendment& amendment : amendments_) whole.parts.push_back(amendment.payload);
  add({.heartbeat = detector_.summary(), .view = view()});
  news_.start_over(machine);
  while (news_.has_unsent(machine)) add({.news = next_news(machine)});
  add({.progress = owner_.progress});
  return whole;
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
