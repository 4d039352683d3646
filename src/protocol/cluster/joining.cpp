// A machine joins in two views. The first adds it without a vote, and the member that asked for
// that tells it what still matters of all that the job has decided and heard. It then asks for the
// second itself, which gives it its vote. So a machine that never comes up costs no majority.
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

constexpr std::size_t kMostInRecap = 4096;  // of machines

void Gossip::follow_machine_changes(const WorldChanges& changes, Time now) {
  const MachineSet& members = views_.members();
  for (const Admission& admission : changes.admissions) {
    owner_.add_machine(admission);
    grow(now);
    if (admission.is_draining) {
      const auto id = static_cast<MachineId>(directory_.machines() - 1);
      learn(health_.set_draining(id, true).value(), now);
    }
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
  for (const SeatWish& wish : changes.seats) {
    if (may_change_seat(wish)) change_seat(wish.machine, now);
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

// The new machine has itself and all earlier ones in its directory already. It needs the amendments
// only to pass them on, as it may soon be the last to have them.
Welcome Gossip::welcome(MachineId machine, const std::vector<Recap>& history) {
  Welcome whole{self_};
  const auto add = [&](const Datagram& part) { whole.parts.push_back(encode(part)); };
  const auto add_recap = [&](const Recap& part) { whole.parts.push_back(encode(part)); };
  WorldChanges changes;
  for (auto id = static_cast<MachineId>(directory_.start().machines.size());
       id < directory_.machines(); ++id) {
    if (id > machine) changes.admissions.push_back({.entry = directory_.machine(id)});
    if (directory_.has_joined(id)) changes.joins.push_back(id);
    if (changes.joins.size() == kMostInRecap) add_recap({.changes = std::exchange(changes, {})});
  }
  for (MachineId id = 0; id < directory_.machines(); ++id) {
    if (directory_.has_retired(id)) changes.retirements.push_back(id);
    if (changes.retirements.size() == kMostInRecap)
      add_recap({.changes = std::exchange(changes, {})});
  }
  add_recap({.changes = changes});
  for (std::uint32_t index = 0; index < directory_.seat_changes(); ++index) {
    const SeatChange& change = directory_.seat_change(index);
    add_recap({.changes = {.seats = {{index, change.machine}}}, .machines = change.machines});
  }
  std::ranges::for_each(history, add_recap);
  for (const Amendment& each : amendments_)
    add_recap({.view = each.view, .machines = each.machines, .amendment = each.payload});
  add({.heartbeat = detector_.summary(), .view = view()});
  news_.start_over(machine);
  while (news_.has_unsent(machine)) add({.news = next_news(machine)});
  add({.progress = owner_.progress});
  return whole;
}

void Gossip::catch_up(const Recap& recap, Time now) {
  if (!recap.amendment.empty()) return keep({recap.view, recap.machines, recap.amendment});
  for (const Admission& admission : recap.changes.admissions) {
    owner_.add_machine(admission);
    grow(now);
  }
  for (const MachineId machine : recap.changes.joins) directory_.note_joined(machine);
  for (const MachineId machine : recap.changes.retirements) directory_.note_retired(machine);
  for (const SeatWish& each : recap.changes.seats)
    directory_.change_seat(each.machine, recap.machines);
  directory_.skip_to(WorldId{recap.worlds}, recap.ranks);
  if (!recap.changes.placements.empty()) placed_in_ = 1;  // until the welcome's view comes
  owner_.entered(recap.changes);
}

void Gossip::catch_up(MachineId from, const Datagram& datagram, Time now) {
  if (datagram.view && datagram.heartbeat) {
    MachineSet joined(directory_.machines());
    for (MachineId id = 0; id < joined.size(); ++id) joined[id] = directory_.has_joined(id);
    views_.start_from(*datagram.view, joined);
    followed_view_ = views_.view();
    if (placed_in_ > 0) placed_in_ = followed_view_;
    amendments_made_ = views_.amendments();
    detector_.start_from(*datagram.heartbeat, now);
    learn_crashes(datagram.view->crashed, followed_view_, now);
    follow_removals(now);
  }
  if (datagram.news) receive_news(from, *datagram.news, now);
}

}  // namespace tidelock::protocol::cluster
