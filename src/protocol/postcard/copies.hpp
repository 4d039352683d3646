// The copies of a rank's postcards, in a queue in its mailbox. The rank alone writes there, and
// cancels each copy once it is acknowledged. The engine sends those that stay, so a message arrives
// whatever becomes of the datagram and of the rank.
#pragma once

#include "base/buffer.hpp"
#include "wire/queue.hpp"

namespace tidelock::protocol::postcard {

inline constexpr wire::Kind kCancelled = wire::Kind::kDone;

class CopyWriter {
 public:
  explicit CopyWriter(wire::Queue& queue) : queue_(queue) {}

  bool has_room(std::size_t bytes) const { return end_ + bytes - start_ <= wire::Queue::kBytes; }
  std::byte* space() { return queue_.at(end_); }
  // Keeps what was written to space().
  void keep(std::size_t bytes) { queue_.published.store(end_ += bytes, std::memory_order_release); }

  std::uint64_t end() const { return end_; }

  // Of the copy at `position`, unless that has been dropped.
  void cancel(std::uint64_t position) {
    if (position >= start_)
      wire::put(queue_.at(position) + offsetof(wire::Header, kind), kCancelled);
  }

  wire::Record oldest() const { return queue_.record_at(start_, end_); }
  void drop_oldest() {
    start_ += wire::record_bytes(oldest().header.body_bytes);
    queue_.consumed.store(start_, std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_release);  // before the space is written again
  }

 private:
  wire::Queue& queue_;
  std::uint64_t start_ = 0;
  std::uint64_t end_ = 0;
};

// The engine's side, which trusts nothing in the queue. One thread at a time may read, while
// another marks.
class CopyReader {
 public:
  explicit CopyReader(wire::Queue& queue) : queue_(queue) {}

  // Copies are due once they have seen two ticks.
  void tick() { due_ = std::exchange(seen_, queue_.published.load()); }
  void make_all_due() { due_ = seen_ = queue_.published.load(); }

  // The oldest copy that is due and has not been popped. False if there is none.
  wire::Record front() {
    if (taken_.empty() && position_ < due_.load(std::memory_order_acquire)) take();
    Bytes rest = taken_.view();
    return wire::take_record(rest);
  }
  // Returns false, and does nothing, if `record` did not come from front().
  bool pop(const wire::Record& record) {
    if (taken_.empty() || record.body.data() != taken_.data() + sizeof(wire::Header)) return false;
    taken_ = {};
    return true;
  }

 private:
  void take();

  wire::Queue& queue_;
  std::uint64_t seen_ = 0;
  std::atomic<std::uint64_t> due_ = 0;
  std::uint64_t position_ = 0;
  Buffer taken_;
};

}  // namespace tidelock::protocol::postcard
