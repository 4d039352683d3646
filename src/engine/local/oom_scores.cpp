#include "engine/local/oom_scores.hpp"

#include <sys/sysinfo.h>

#include <fstream>

#include "base/format.hpp"
#include "base/memory_limits.hpp"
#include "engine/local/control_groups.hpp"

namespace tidelock::engine {
namespace {

constexpr std::uint64_t kAllPoints = 1000;
constexpr std::size_t kLeastRound = 50;  // in ticks, so that an idle machine stays idle

// Of the host, or of the tightest control group round this process.
std::uint64_t all_memory() {
  struct sysinfo host {};
  sysinfo(&host);
  std::int64_t least = machine_memory();
  for (const ControlGroup& group : limiting_groups()) least = std::min(least, group.limit);
  return least + host.totalswap * host.mem_unit;
}

std::uint64_t shared_resident_bytes(pid_t pid) {
  std::uint64_t pages = 0;
  std::ifstream(formatted("/proc/{}/statm", pid)) >> pages >> pages >> pages;
  return pages * page_bytes();
}

}  // namespace

void OomScores::tick(const std::deque<RankPort>& ranks) {
  static const std::uint64_t point = all_memory() / kAllPoints + 1;
  const std::size_t index = ticks_++ % std::max(ranks.size(), kLeastRound);
  if (ranks.size() < 2 || index >= ranks.size()) return;
  const RankPort& rank = ranks[index];
  const pid_t pid = rank.pid;
  if (pid == 0 || rank.is_closed()) return;
  const std::uint64_t shared = shared_resident_bytes(pid);
  const std::uint64_t others = shared - std::min(shared, rank.own_bytes());
  const std::uint64_t points = std::min(others / point, kAllPoints);
  taken_.resize(ranks.size());
  if (std::exchange(taken_[index], points) == points) return;
  std::ofstream(formatted("/proc/{}/oom_score_adj", pid)) << kAllPoints - points;
}

}  // namespace tidelock::engine
