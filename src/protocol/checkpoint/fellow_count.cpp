#include "protocol/checkpoint/fellow_count.hpp"

namespace tidelock::protocol::checkpoint {

// Any two of the other holders will do, since the list outlives either.
void FellowCount::follow(const Name& name, const std::optional<Reach>& reach) {
  if (const auto known = lists_.find(name); known != lists_.end()) {
    const auto [its_reach, mark] = known->second;
    if (reach == its_reach) return;
    if (--counts_[mark] == 0) fellows_.flip(mark);
    lists_.erase(known);
  }
  if (!reach) return;
  std::vector<StoreId> others = post_.layout.within(name, *reach);
  std::erase(others, post_.self);
  if (others.empty()) return;
  const Mark mark = cluster::Fellows::mark_of(others.front().machine, others.back().machine);
  if (counts_[mark]++ == 0) fellows_.flip(mark);
  lists_.emplace(name, std::pair(*reach, mark));
}

void FellowCount::clear() {
  lists_.clear();
  counts_.clear();
  fellows_ = {};
}

}  // namespace tidelock::protocol::checkpoint
