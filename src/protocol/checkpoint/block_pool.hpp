// A machine's memory for copies. Fresh pages cost more than the copying does, so a block that is
// given back waits for the next save: a moment, or much longer where ranks save in the background.
// Any thread may call it, and blocks may outlive it.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "protocol/checkpoint/host.hpp"

namespace tidelock::protocol::checkpoint {

class BlockPool : public std::enable_shared_from_this<BlockPool> {
 public:
  using Allocate = std::function<Block(std::size_t bytes)>;
  using HasRoom = std::function<bool(std::size_t bytes)>;

  BlockPool(Allocate allocate, HasRoom has_room)
      : allocate_(std::move(allocate)), has_room_(std::move(has_room)) {}

  // Null if memory is short.
  Block take(std::size_t bytes) { return take(bytes, allocate_); }
  // The same, for a thread that may outlive whatever the pool's own function calls.
  Block take(std::size_t bytes, const Allocate& allocate);
  // Returns its size, or 0 if there is none.
  std::size_t free_spare();
  std::size_t spare_bytes();
  std::size_t used_bytes();
  // False if memory has lately run short, and neither it nor anybody else has freed `bytes` since.
  bool may_have_room(std::size_t bytes);
  void note_background_save();
  // Frees some of those that have waited in vain.
  void tick(Time now, bool is_memory_short);

 private:
  struct Spare {
    Block block;
    Time since{};
  };

  std::size_t free_oldest(Time by);

  const Allocate allocate_;
  const HasRoom has_room_;
  std::mutex mutex_;
  std::map<std::size_t, std::deque<Spare>> spares_;  // by size, and then by age
  std::size_t spare_bytes_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t used_when_short_ = 0;
  std::optional<Time> short_at_;
  Time now_{};
  std::optional<Time> background_save_at_;
};

}  // namespace tidelock::protocol::checkpoint
