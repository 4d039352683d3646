// Steers the kernel to the right rank when memory runs out.
//
// It kills the process with the most resident pages, plus a thousandth of all memory for each point
// of oom_score_adj. Ranks start with 1000 points, so any of them goes before the engine. But their
// pages include those of other ranks that they have touched, which killing them would not free.
// So do the engine's, which matters where the whole job was started with as many points.
#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "base/mutex.hpp"
#include "engine/local/ports.hpp"

namespace tidelock::engine {

class OomScores {
 public:
  // Takes from one rank, each in turn, the points that such pages are worth. If the engine would
  // still go first, it drops the windows' pages from its mappings, which changes no byte. It
  // keeps them if they are few, and it would go first without them too.
  void tick(std::span<const Ports::Slot> slots);

  // The engine's mappings of windows. Any thread may call these.
  void add_window(const Mapping& mapping);
  void remove_window(const Mapping& mapping);

 private:
  void adjust(RankPort& rank);
  void drop_some_pages();

  std::size_t ticks_ = 0;
  bool is_at_risk_ = false;            // the engine has nearly the points of a rank
  std::uint64_t best_score_ = 0;       // of the ranks of this round
  std::uint64_t most_own_points_ = 0;  // likewise
  std::optional<std::byte*> dropped_until_;
  std::atomic<std::uint64_t> window_bytes_ = 0;
  Mutex mutex_;
  std::map<std::byte*, std::byte*> windows_;  // their starts, by their ends
};

}  // namespace tidelock::engine
