#include "protocol/checkpoint/room.hpp"

namespace tidelock::protocol::checkpoint {

// The room is locked.
Claim::Claim(Room& room, const wire::CheckpointName& name, std::int64_t bytes)
    : room_(room), name_(name), left_(bytes) {
  room_.promised_ += bytes;
  room_.names_.insert(name);
}

Claim::~Claim() {
  use_up();
  const std::lock_guard lock(room_.mutex_);
  room_.names_.erase(room_.names_.find(name_));
}

void Claim::use(std::int64_t bytes) {
  bytes = std::min(bytes, left_);
  left_ -= bytes;
  room_.promised_ -= bytes;
}

// Copies must not fill a spare machine, or the kernel would kill the ranks that come to it. But
// slots that the machine could never fill with such ranks and their two copies are not meant for
// them.
std::shared_ptr<Claim> Room::claim(const wire::CheckpointName& name, std::int64_t bytes,
                                   std::int64_t rank_bytes) {
  const std::lock_guard lock(mutex_);
  const std::int64_t for_ranks = std::max<std::int64_t>(idle_slots, 0) * rank_bytes;
  const std::int64_t needed = promised_ + bytes;
  const bool fits = bytes == 0 || has_room_(needed + for_ranks) ||
                    (for_ranks > 0 && has_room_(needed) &&
                     !has_room_(std::max<std::int64_t>(3 * for_ranks - in_use_(), 0)));
  return fits ? std::make_shared<Claim>(*this, name, bytes) : nullptr;
}

bool Room::has_rival(const wire::CheckpointName& name) {
  const std::lock_guard lock(mutex_);
  return !names_.empty() && (*names_.begin() != name || *names_.rbegin() != name);
}

}  // namespace tidelock::protocol::checkpoint
