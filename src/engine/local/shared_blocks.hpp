// Finds the blocks of the shared heap whose ranks have all ended without freeing their window.
// Any thread may call it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/mutex.hpp"
#include "wire/control.hpp"

namespace tidelock::engine {

class SharedBlocks {
 public:
  // The rank has its part in the block for as long as the result is kept.
  std::shared_ptr<void> join(Rank rank, const wire::SharedBlock& block);
  // Comes before its windows are closed. Returns the blocks that nobody is left to free.
  std::vector<wire::SharedBlock> rank_ended(Rank rank);

 private:
  void leave(Rank rank, std::uint64_t offset);

  struct Entry {
    wire::SharedBlock block;  // counts the ranks that have not ended
    std::vector<Rank> present;
  };

  Mutex mutex_;
  std::map<std::uint64_t, Entry> entries_;  // by offset
};

}  // namespace tidelock::engine
