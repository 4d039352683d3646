#include "protocol/checkpoint/block_pool.hpp"

#include "protocol/timing.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// Sizes are multiples of this, so that a block suits a segment that is a little longer. The heap
// reuses smaller ones by itself.
constexpr std::size_t kGrain = 64 << 10;
constexpr std::size_t kFreedInOneTick = 512 << 20;

}  // namespace

Block BlockPool::take(std::size_t bytes, const Allocate& allocate) {
  std::size_t size = bytes < kGrain ? bytes : (bytes + kGrain - 1) / kGrain * kGrain;
  Block block;
  if (size >= kGrain) {
    const std::lock_guard lock(mutex_);
    const auto fit = spares_.lower_bound(size);
    if (fit != spares_.end() && fit->first <= size + size / 2) {
      size = fit->first;
      spare_bytes_ -= size;
      block = std::move(fit->second.back().block);
      fit->second.pop_back();
      if (fit->second.empty()) spares_.erase(fit);
    }
  }
  if (!block) block = allocate(size);
  while (!block && free_spare() != 0) block = allocate(size);
  if (block && size < kGrain) return block;
  {
    const std::lock_guard lock(mutex_);
    if (!block) {
      short_at_ = now_;
      used_when_short_ = used_bytes_;
      return nullptr;
    }
    used_bytes_ += size;
  }
  const auto give_back = [pool = weak_from_this(), block, size](std::byte*) mutable {
    const auto kept = pool.lock();
    if (!kept) return;
    const std::lock_guard lock(kept->mutex_);
    kept->spares_[size].push_back({std::move(block), kept->now_});
    kept->spare_bytes_ += size;
    kept->used_bytes_ -= size;
  };
  return {block.get(), give_back};
}

std::size_t BlockPool::free_oldest(Time by) {
  Block freed;  // once the lock is released
  const std::lock_guard lock(mutex_);
  const auto oldest = std::ranges::min_element(
      spares_, {}, [](const auto& each) { return each.second.front().since; });
  if (oldest == spares_.end() || oldest->second.front().since > by) return 0;
  const std::size_t size = oldest->first;
  spare_bytes_ -= size;
  freed = std::move(oldest->second.front().block);
  oldest->second.pop_front();
  if (oldest->second.empty()) spares_.erase(oldest);
  return size;
}

std::size_t BlockPool::free_spare() { return free_oldest(Time::max()); }

std::size_t BlockPool::spare_bytes() {
  const std::lock_guard lock(mutex_);
  return spare_bytes_;
}

std::size_t BlockPool::used_bytes() {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

bool BlockPool::may_have_room(std::size_t bytes) {
  std::unique_lock lock(mutex_);
  const bool was_short = short_at_ && now_ - *short_at_ < timing::kBlocksKeptInBackground &&
                         used_bytes_ + bytes > used_when_short_;
  lock.unlock();
  return !was_short || has_room_(bytes);
}

void BlockPool::note_background_save() {
  const std::lock_guard lock(mutex_);
  background_save_at_ = now_;
}

void BlockPool::tick(Time now, bool is_memory_short) {
  std::unique_lock lock(mutex_);
  now_ = now;
  const bool is_patient = !is_memory_short && background_save_at_ &&
                          now - *background_save_at_ < timing::kBlocksKeptInBackground;
  lock.unlock();
  const Time by = now - (is_patient ? timing::kBlocksKeptInBackground : timing::kBlocksKeptFor);
  for (std::size_t freed = 0, last = 1; last != 0 && freed < kFreedInOneTick; freed += last)
    last = free_oldest(by);
}

}  // namespace tidelock::protocol::checkpoint
