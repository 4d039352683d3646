// A store's memory for copies. Fresh pages cost more than the copying does, so the blocks that one
// save has left over wait a moment for the next. Then they are freed, a few in each slice.
// A rank that saves in the background waits for nothing but the copying, so its blocks stay.
#pragma once

#include "protocol/checkpoint/post.hpp"
#include "protocol/rma/effort.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::checkpoint {

inline constexpr std::int64_t kExtentBytes = 2 << 20;  // a huge page

// A block that is being written to disk has a second owner, and must stay as it is.
inline bool is_sole(const Block& block) { return block.use_count() == 1; }

class Blocks {
 public:
  explicit Blocks(const Post& post) : post_(post) {}

  // Null if memory is short.
  Block take(std::int64_t bytes, Effort& allowance) {
    if (bytes == kExtentBytes && !spare_.empty()) return pop();
    allowance -= bytes / kBytesFaultedIn;
    return post_.host.allocate(bytes);
  }

  void give_back(Block block, std::int64_t bytes) {
    if (!is_sole(block) || bytes != kExtentBytes) return;
    if (!has_spares()) free_at_ = post_.now + timing::kBlocksKeptFor;
    spare_.push_back(std::move(block));
  }

  void keep(std::size_t blocks) { kept_ = blocks; }
  bool has_spares() const { return spare_.size() > kept_; }
  bool is_freeing() const { return has_spares() && post_.now >= free_at_; }
  void stop_waiting() { free_at_ = post_.now; }
  void free_one(Effort& allowance) {
    pop();
    allowance -= kPerBlockFreed;
  }

 private:
  static constexpr Effort kBytesFaultedIn = 8;  // for each unit of effort
  static constexpr Effort kPerBlockFreed = 50'000;

  Block pop() {
    Block block = std::move(spare_.back());
    spare_.pop_back();
    return block;
  }

  const Post& post_;
  std::vector<Block> spare_;
  std::size_t kept_ = 0;
  Time free_at_{};
};

}  // namespace tidelock::protocol::checkpoint
