// How a machine joins its mirrored windows to the views that place them.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::placements_wished(const std::vector<mirror::Placement>& placements) {
  post([=, this] { tell_membership(&Membership::wish_placements, placements); });
}

// A word of no changes of seats takes no seat away, and so warns only the mirrored windows.
void Machine::holder_left_out(MachineId holder) {
  post([=, this] { host_.set_aside(holder, 0); });
}

void Machine::placed(const mirror::Placement& placement) {
  mirrors_.placed(placement);
  post([this] { mirrors_.follow_placements(turn_); });
  if (placement.use == number_of(wire::MirrorUse::kQueue))
    post([=, this] { follow_queue(placement); });
}

bool Machine::to_mirror(Turn& turn, const wire::Record& record) {
  return mirrors_.from_rank(turn, record);
}

}  // namespace tidelock::protocol
