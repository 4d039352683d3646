// How a machine joins its mirrored windows to the views that place them.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::placements_wished(const std::vector<mirror::Placement>& placements) {
  post([=, this] { tell_membership(&Membership::wish_placements, placements); });
}

void Machine::fence_wanted(std::uint32_t view) {
  post([=, this] {
    host_.fence(view);
    mirrors_.fenced(turn_, view);
  });
}

void Machine::placed(const mirror::Placement& placement, std::uint32_t view) {
  mirrors_.placed(placement, view);
  post([this] { mirrors_.follow_placements(turn_); });
  if (placement.use == number_of(wire::MirrorUse::kQueue))
    post([=, this] { follow_queue(placement); });
}

void Machine::views_lost() {
  mirrors_.placements_lost();
  post([this] { mirrors_.follow_placements(turn_); });
}

bool Machine::to_mirror(Turn& turn, const wire::Record& record) {
  return mirrors_.from_rank(turn, record);
}

}  // namespace tidelock::protocol
