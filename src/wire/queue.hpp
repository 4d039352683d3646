// A queue of records in shared memory, from one process to one other. Neither end trusts what the
// other wrote, and a writer that dies or stops mid-record leaves nothing visible.
#pragma once

#include <algorithm>
#include <atomic>

#include "wire/record.hpp"

namespace tidelock::wire {

inline constexpr std::size_t kCacheLine = 64;

struct Queue {
  static constexpr std::uint64_t kBytes = 256 * 1024;

  // Positions count bytes since the start, and never wrap.
  alignas(kCacheLine) std::atomic<std::uint64_t> published;
  alignas(kCacheLine) std::atomic<std::uint64_t> consumed;
  // A record never wraps either: one that starts near the end runs on into the spare space.
  alignas(kCacheLine) std::byte data[kBytes + record_bytes(kMaxBodyBytes)];

  std::byte* at(std::uint64_t position) { return data + position % kBytes; }
};

class QueueWriter {
 public:
  explicit QueueWriter(Queue* queue = nullptr) : queue_(queue) {}

  // Space for one record of `bytes`, or null while the queue is too full.
  std::byte* reserve(std::size_t bytes) {
    if (!has_room(bytes)) return nullptr;
    std::byte* place = queue_->at(position_);
    position_ += bytes;
    return place;
  }

  bool has_room(std::size_t bytes) {
    if (position_ + bytes <= limit_) return true;
    limit_ = queue_->consumed.load(std::memory_order_acquire) + Queue::kBytes;
    return position_ + bytes <= limit_;
  }

  void publish() { queue_->published.store(position_, std::memory_order_release); }
  std::uint64_t position() const { return position_; }

 private:
  Queue* queue_;
  std::uint64_t position_ = 0;
  std::uint64_t limit_ = 0;
};

class QueueReader {
 public:
  explicit QueueReader(Queue* queue = nullptr) : queue_(queue) {}

  // Looks for newly published records. Returns whether any are unread.
  bool refresh() {
    end_ = queue_->published.load(std::memory_order_acquire);
    return !empty();
  }
  bool empty() const { return position_ == end_; }

  // The oldest unread record of a queue that is not empty, unless the writer wrote nonsense.
  std::optional<Record> front() const {
    if (end_ - position_ > Queue::kBytes) return std::nullopt;
    Bytes rest(queue_->at(position_), std::min(end_ - position_, record_bytes(kMaxBodyBytes)));
    return take_record(rest);
  }
  void pop(const Record& record) { position_ += record_bytes(record.header.body_bytes); }

  // Lets the writer reuse the space of all popped records.
  void release() { queue_->consumed.store(position_, std::memory_order_release); }
  std::uint64_t position() const { return position_; }

 private:
  Queue* queue_;
  std::uint64_t position_ = 0;
  std::uint64_t end_ = 0;
};

}  // namespace tidelock::wire
