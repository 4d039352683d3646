#include "simulator/update_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

void UpdateChecker::ended(const Nest& epochs) {
  Nest acted;
  for (const EpochRecord* epoch : epochs) {
    if (epoch->outcome != Failure::kNone) return;
    if (!epoch->operations.empty()) acted.push_back(epoch);
  }
  if (acted.size() < 2) return;
  simulation_.statistics.count(acted[0]->exclusive ? "updates of several targets"
                                                   : "reads of several targets");
  for (const Nest& other : finished_) compare(acted, other);
  finished_.push_back(std::move(acted));
}

void UpdateChecker::compare(const Nest& one, const Nest& other) {
  if (!one[0]->exclusive && !other[0]->exclusive) return;
  const EpochRecord* before = nullptr;
  const EpochRecord* after = nullptr;
  for (const EpochRecord* mine : one) {
    const auto theirs = std::ranges::find(other, mine->target, &EpochRecord::target);
    if (theirs == other.end()) continue;
    (mine->operations[0]->applied < (*theirs)->operations[0]->applied ? before : after) = mine;
  }
  if (before == nullptr || after == nullptr) return;
  require(false, "half an update: rank {} came before rank {} on rank {}, and after it on rank {}",
          one[0]->origin, other[0]->origin, before->target, after->target);
}

}  // namespace tidelock::simulator
