#include "protocol/postcard/copies.hpp"

namespace tidelock::protocol::postcard {

// The rank may drop a copy, and write over it, while it is read. So it counts only if it is still
// kept afterwards.
void CopyReader::take() {
  const std::uint64_t due = due_.load(std::memory_order_acquire);
  while ((position_ = std::max(position_, queue_.consumed.load())) < due) {
    const wire::Record record = queue_.record_at(position_, due);
    const std::size_t bytes = wire::record_bytes(record.header.body_bytes);
    Buffer copy;
    if (record.header.kind == wire::Kind::kMessage) {
      std::ranges::copy(record.body, wire::start_record(copy.extend(bytes), record.header));
    }
    std::atomic_thread_fence(std::memory_order_acquire);
    if (queue_.consumed.load() > position_) continue;
    position_ = record ? position_ + bytes : due;  // unless a wild store has been here
    taken_ = std::move(copy);
    if (!taken_.empty()) return;
  }
}

}  // namespace tidelock::protocol::postcard
