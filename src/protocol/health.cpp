// How a machine watches its own health, and what it does when any machine's changes.
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::set_draining(MachineId machine, bool draining) {
  tell_membership(&Membership::announce_draining, machine, draining);
}

void Machine::tick_health() {
  if (is_final(state(self_)) || !monitor_.tick()) return;
  health::Monitor::Surroundings around{
      .neighbours = ask_membership(std::mem_fn(&Membership::lifelines)),
      .bytes_of_copies = stores_.bytes_moved(),
      .cores = host_.read_cores()};
  std::ranges::copy_if(around.neighbours, std::back_inserter(around.trusted), [&](MachineId id) {
    return state(id) == MachineState::kLive && !health(id).slowness;
  });
  around.lacks_contact = std::ranges::any_of(
      around.neighbours, [&](MachineId id) { return state(id) != MachineState::kLive; });
  if (has_teams()) around.bytes_to_move = stores_.pacer().offered_bytes();
  std::size_t members = 0;
  for (MachineId id = 0; id < directory_.machines(); ++id) members += is_parted(state(id)) ? 0 : 1;
  around.knows_all = members <= around.neighbours.size() + 1;
  for (const MachineId id : data_.links().linked_machines()) {
    data_.links().each_link(turn_, id, [&](Link& link) {
      link.repeater.set_loss(std::max(health(self_).slowness.loss_to_make_up(),
                                      health(id).slowness.loss_to_make_up()));
      around.bytes_sent += link.out.acknowledged_bytes();
      around.bytes_received += link.in.taken_bytes();
      around.is_crowded |= link.announces_crowd();
    });
  }
  tell_membership(&Membership::announce_slowness, monitor_.end_period(around));
  if (has_teams()) balance(around.cores);
}

void Machine::health_changed(MachineId machine, const MachineHealth& health) {
  post([=, this] {
    peers_[machine].health = health;
    stores_.set_slow(machine, static_cast<bool>(health.slowness));
    stores_.set_draining(machine, health.draining);
    mirrors_.health_changed(turn_, machine, health);
    host_.health_changed(machine, health);
  });
}

}  // namespace tidelock::protocol
