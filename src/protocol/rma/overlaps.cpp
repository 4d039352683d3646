// Which of a rank's windows have bytes in common. writes.cpp says what follows from that.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

// So that no sum overflows. No address is so high.
constexpr std::uint64_t kFar = std::uint64_t{1} << 60;

}  // namespace

// Which bytes a dynamic window shares shows only as they are written.
void Server::add_footprint(Target& target, const wire::Expose& window) {
  target.is_dynamic = window.backing == wire::Backing::kDynamic;
  dynamic_windows_ += target.is_dynamic ? 1 : 0;
  if (target.is_dynamic) return footprints_.push_back({{0, INT64_MAX}, &target});
  if (window.address == 0 || window.address > kFar || std::cmp_greater(window.size, kFar)) return;
  target.address = static_cast<std::int64_t>(window.address);
  const Stretch mine{target.address, target.address + window.size};
  for (const auto& [bytes, other] : footprints_) {
    if (!bytes.meets(mine) || other->rank != target.rank) continue;
    shut_gate(*other);
    if (other->is_dynamic) {
      target.is_under_dynamic |= other->ledger.unsaved().meets(mine);
    } else {
      ++other->overlaps, ++target.overlaps;
    }
  }
  footprints_.push_back({mine, &target});
}

void Server::remove_footprint(Target& target) {
  if (target.is_aliased) host_.aliases().forget(target);
  const auto place = std::ranges::find(footprints_, &target, &Footprint::target);
  if (place == footprints_.end()) return;
  const Stretch mine = std::exchange(*place, footprints_.back()).bytes;
  footprints_.pop_back();
  // Its dates are lost, so the windows that remain count it as used until now.
  for (const auto& [bytes, other] : footprints_) {
    if (bytes.meets(mine) && other->rank == target.rank)
      other->released.note(kOwnMachine, host_.lease_time());
  }
  if (target.is_dynamic && --dynamic_windows_ == 0) {
    for (const auto& [bytes, other] : footprints_) {
      if (std::exchange(other->is_under_dynamic, false)) shut_gate(*other);
    }
  }
  if (target.overlaps == 0) return;
  for (const auto& [bytes, other] : footprints_) {
    if (!bytes.meets(mine) || other->rank != target.rank || other->is_dynamic) continue;
    if (--other->overlaps == 0) shut_gate(*other);  // to open it on new terms
  }
}

}  // namespace tidelock::protocol
