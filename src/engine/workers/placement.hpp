// How many workers a machine has, and where they run.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/worker.hpp"

namespace tidelock::engine {

// One worker's ranks, by their slots, and their processors.
struct Placement {
  std::vector<std::size_t> ranks;
  std::vector<int> processors;  // empty for any
};

// Ranks that are bound to the same processors share a worker. So do unbound ones that are crowded.
inline std::vector<Placement> place_workers(const std::vector<std::vector<int>>& rank_processors,
                                            bool crowded) {
  std::vector<Placement> placements;
  for (std::size_t rank = 0; rank < rank_processors.size(); ++rank) {
    const std::vector<int>& processors = rank_processors[rank];
    auto shared = std::ranges::find(placements, processors, &Placement::processors);
    if (shared == placements.end() || (processors.empty() && !crowded)) {
      shared = placements.size() < wire::kMostWorkers
                   ? placements.insert(placements.end(), {{}, processors})
                   : placements.end() - 1;
    }
    shared->ranks.push_back(rank);
  }
  if (placements.empty()) placements.emplace_back();
  return placements;
}

}  // namespace tidelock::engine
