#include "engine/local/shared_blocks.hpp"

#include <mutex>

namespace tidelock::engine {

std::shared_ptr<void> SharedBlocks::join(Rank rank, const wire::SharedBlock& block) {
  {
    const std::lock_guard lock(mutex_);
    entries_.try_emplace(block.offset, Entry{block}).first->second.present.push_back(rank);
  }
  return {nullptr, [this, rank, offset = block.offset](void*) { leave(rank, offset); }};
}

void SharedBlocks::leave(Rank rank, std::uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(offset);
  if (found == entries_.end()) return;
  std::erase(found->second.present, rank);
  if (found->second.present.empty()) entries_.erase(found);
}

std::vector<wire::SharedBlock> SharedBlocks::rank_ended(Rank rank) {
  const std::lock_guard lock(mutex_);
  std::vector<wire::SharedBlock> abandoned;
  for (auto& [offset, entry] : entries_) {
    if (std::erase(entry.present, rank) > 0 && --entry.block.ranks == 0)
      abandoned.push_back(entry.block);
  }
  return abandoned;
}

}  // namespace tidelock::engine
