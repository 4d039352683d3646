#include "protocol/link/depot.hpp"

#include "protocol/link/link.hpp"

namespace tidelock::protocol {

Depot::Depot(MutableBytes space) {
  for (; space.size() >= kParcelBytes; space = space.subspan(kParcelBytes)) {
    free_.push_back(space.data());
  }
}

std::byte* Depot::take() {
  if (free_.empty()) return nullptr;
  std::byte* parcel = free_.back();
  free_.pop_back();
  return parcel;
}

void Depot::abandon(std::byte* parcel) {
  resting_.push_back(parcel);
  rested_at_.reset();
}

void Depot::tick(Time running) {
  if (resting_.empty()) return;
  if (!rested_at_) rested_at_ = running + 2 * Link::kPromise;
  if (running < *rested_at_) return;
  free_.insert(free_.end(), resting_.begin(), resting_.end());
  resting_.clear();
}

}  // namespace tidelock::protocol
