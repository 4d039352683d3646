// What a machine does when it or another becomes slow, draining or good again.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::set_draining(MachineId machine, bool draining) {
  tell_membership(&Membership::announce_draining, machine, draining);
}

void Machine::health_changed(MachineId machine, const MachineHealth& health) {
  post([=, this] {
    peers_[machine].health = health;
    stores_.set_slow(machine, static_cast<bool>(health.slowness));
    stores_.set_draining(machine, health.draining);
    host_.health_changed(machine, health);
  });
}

}  // namespace tidelock::protocol
