// The batches of one target whose bytes a report has, or may yet have. A batch is what one holder
// wrote between two flushes. Once it is saved its id finds nothing, which cancels all its writes at
// once, wherever they are noted.
#pragma once

#include <limits>
#include <vector>

#include "base/invariant.hpp"
#include "wire/rma.hpp"

namespace tidelock {
class Archive;
}  // namespace tidelock

namespace tidelock::protocol {

using BatchId = std::uint64_t;  // never 0, never used twice, and below 2^62

struct Batch {
  BatchId id = 0;
  BatchId next = 0;           // of the same holder
  wire::Ticket position = 0;  // any flush with a later ticket covers it
  std::uint64_t ranges = 0;   // these two count a byte as often as it was written
  std::uint64_t bytes = 0;
  Stretch stretch;
  bool is_spoiled = false;  // some of those bytes may have been rewritten unseen

  wire::ReportId report = 0;
  std::uint64_t flags = 0;  // that its ranges have in the report

  std::int64_t first_tile = std::numeric_limits<std::int64_t>::max();
  std::int64_t last_tile = -1;

  bool folded() const { return last_tile >= 0; }
};

class Batches {
 public:
  // Earlier references become invalid.
  Batch& add(wire::Ticket position) {
    std::size_t slot = slots_.size();
    if (free_.empty()) {
      invariant(slot < kSlots, "a target has fewer than four million unsaved batches");
      slots_.emplace_back();
    } else {
      slot = free_.back();
      free_.pop_back();
    }
    return slots_[slot] = {.id = ++added_ * kSlots + slot, .position = position};
  }

  void remove(Batch& batch) { free_.push_back(std::exchange(batch.id, 0) % kSlots); }

  const Batch* find(BatchId id) const {
    const Batch& batch = slots_[id % kSlots];
    return batch.id == id ? &batch : nullptr;
  }
  Batch* find(BatchId id) { return const_cast<Batch*>(std::as_const(*this).find(id)); }

  Batch& operator[](BatchId id) {
    Batch& batch = slots_[id % kSlots];
    invariant(batch.id == id, "an account or a report lists only unsaved batches");
    return batch;
  }

  void for_each(auto visit) {
    for (Batch& batch : slots_) {
      if (batch.id != 0) visit(batch);
    }
  }

  std::size_t size() const { return slots_.size() - free_.size(); }
  bool empty() const { return size() == 0; }
  void archive(Archive& io);

 private:
  static constexpr std::uint64_t kSlots = 1 << 22;

  std::vector<Batch> slots_;
  std::vector<std::uint32_t> free_;
  std::uint64_t added_ = 0;
};

}  // namespace tidelock::protocol
