#include "protocol/cluster/outlived.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {
namespace {

constexpr std::size_t kShares = OutlivedLosses::kShares;

// Higher for more knowledge. The lists only break ties, so that any order of merging will do.
auto knowledge(const OutlivedLosses& outlived, std::size_t share) {
  std::vector<std::size_t> final;
  std::vector<std::size_t> absent;
  for (std::size_t machine = share; machine < outlived.final.size(); machine += kShares) {
    if (outlived.final[machine]) final.push_back(machine);
    if (outlived.absent[machine]) absent.push_back(machine);
  }
  const auto [failed_ranks, lacks_one] = outlived.shares[share];
  return std::tuple(final.size(), failed_ranks, absent.size(), final, absent, lacks_one);
}

}  // namespace

// Failures on final machines are left out, since a machine that joins may never hear of those.
OutlivedLosses outlive(const Losses& losses, const MachineSet& final) {
  OutlivedLosses outlived{.final = final, .absent = losses.machines};
  outlived.resize(final.size());
  for (const auto& [machine, count] : losses.failed_ranks) {
    if (!final[machine]) outlived.shares[machine % kShares].failed_ranks += count;
  }
  return outlived;
}

void merge(OutlivedLosses& into, const OutlivedLosses& other) {
  if (into == other) return;
  for (std::size_t share = 0; share < into.shares.size(); ++share) {
    if (knowledge(into, share) >= knowledge(other, share)) continue;
    into.shares[share] = other.shares[share];
    for (std::size_t machine = share; machine < into.final.size(); machine += kShares) {
      into.final[machine] = other.final[machine];
      into.absent[machine] = other.absent[machine];
    }
  }
}

OutlivedLosses checked_against(OutlivedLosses outlived, const Losses& losses) {
  const OutlivedLosses needed = outlive(losses, outlived.final);
  for (std::size_t share = 0; share < outlived.shares.size(); ++share) {
    OutlivedLosses::Share& known = outlived.shares[share];
    known.lacks_one |= known.failed_ranks < needed.shares[share].failed_ranks;
  }
  for_each_machine(losses.machines - outlived.absent,
                   [&](MachineId machine) { outlived.shares[machine % kShares].lacks_one = true; });
  return outlived;
}

}  // namespace tidelock::protocol::cluster
