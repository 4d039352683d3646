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

// If it had no copies.
bool Room::could_hold(std::int64_t bytes) const {
  return has_room_(std::max<std::int64_t>(bytes - in_use_(), 0));
}

bool Room::is_tight(std::int64_t segment_bytes) const {
  return is_large(segment_bytes) && slots > 0 && !could_hold(4 * slots * segment_bytes);
}

// Copies must not fill a spare machine, or the kernel would kill the ranks that come to it. But
// slots that the machine could never fill with such ranks and their copies are not meant for them.
std::int64_t Room::kept_for(const Heed& heed) const {
  const std::int64_t idle = std::max<std::int64_t>(idle_slots, 0);
  const std::int64_t bare = heed.first_copies ? std::max<std::int64_t>(slots - housed_, 0) : 0;
  if (idle * heed.segment == 0 || !could_hold(3 * idle * heed.segment))
    return std::max<std::int64_t>(bare - idle, 0) * heed.segment;
  const bool is_whole = heed.rank > heed.segment && could_hold(idle * (heed.rank + heed.segment));
  return idle * (is_whole ? heed.rank : heed.segment) + bare * heed.segment;
}

std::shared_ptr<Claim> Room::claim(const wire::CheckpointName& name, std::int64_t bytes,
                                   const Heed& heed) {
  const std::lock_guard lock(mutex_);
  if (heed.rank > 0) offered_ = {heed.segment, heed.rank};
  const std::int64_t own = promised_ + bytes;
  const std::int64_t kept = kept_for(heed);
  const bool fits =
      bytes == 0 ||
      (heed.restores
           ? has_room_(own) && has_room_with_ranks(own + std::max(kept, restoring_.load()))
           : has_room_(own + kept));
  return fits ? std::make_shared<Claim>(*this, name, bytes) : nullptr;
}

std::int64_t Room::needed_beside(std::int64_t spare_bytes) {
  const std::lock_guard lock(mutex_);
  return offered_.rank > 0 && is_tight(offered_.segment) ? std::min(spare_bytes, kept_for(offered_))
                                                         : spare_bytes;
}

std::shared_ptr<void> Room::house() {
  ++housed_;
  return {this, [](Room* room) { --room->housed_; }};
}

std::shared_ptr<void> Room::restore(std::int64_t bytes) {
  restoring_ += bytes;
  return {this, [bytes](Room* room) { room->restoring_ -= bytes; }};
}

bool Room::has_rival(const wire::CheckpointName& name) {
  const std::lock_guard lock(mutex_);
  return !names_.empty() && (*names_.begin() != name || *names_.rbegin() != name);
}

}  // namespace tidelock::protocol::checkpoint
