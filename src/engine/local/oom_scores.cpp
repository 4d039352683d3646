#include "engine/local/oom_scores.hpp"

#include <sys/sysinfo.h>

#include <fstream>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/memory_limits.hpp"
#include "base/proc.hpp"
#include "engine/local/control_groups.hpp"
#include "protocol/timing.hpp"

namespace tidelock::engine {
namespace {

constexpr std::uint64_t kAllPoints = 1000;
constexpr std::size_t kLeastRound = 50;  // in ticks, so that an idle machine stays idle
constexpr std::ptrdiff_t kDroppedAtOnce = 16 << 20;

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
  std::ifstream(proc_folder(pid) + "/statm") >> pages >> pages >> pages;
  return pages * page_bytes();
}

std::uint64_t shared_points(pid_t pid, std::uint64_t own_bytes) {
  static const std::uint64_t point = all_memory() / kAllPoints + 1;
  const std::uint64_t shared = shared_resident_bytes(pid);
  return std::min((shared - std::min(shared, own_bytes)) / point, kAllPoints);
}

std::uint64_t number_of(pid_t pid, std::string_view file) {
  std::int64_t number = 0;
  std::ifstream(formatted("{}/{}", proc_folder(pid), file)) >> number;
  return std::max<std::int64_t>(number, 0);
}

}  // namespace

void OomScores::tick(std::span<const Ports::Slot> slots) {
  if (slots.size() < 2) return;
  if (dropped_until_) drop_some_pages();
  const std::size_t index = ticks_++ % std::max(slots.size(), kLeastRound);
  if (index == 0) {
    const pid_t self = getpid();
    const std::uint64_t points = shared_points(self, 0);
    if (is_at_risk_ && !dropped_until_ && number_of(self, "oom_score") >= best_score_) {
      dropped_until_ = nullptr;
    }
    is_at_risk_ = points > 0 && points + number_of(self, "oom_score_adj") >= kAllPoints;
    best_score_ = 0;
  }
  if (index < slots.size() && slots[index].port != nullptr) adjust(*slots[index].port);
}

void OomScores::adjust(RankPort& rank) {
  const pid_t pid = rank.pid;
  if (pid == 0 || rank.is_closed()) return;
  const std::uint64_t points = shared_points(pid, rank.own_bytes());
  if (std::exchange(rank.oom_points, points) != points) {
    std::ofstream(proc_folder(pid) + "/oom_score_adj") << kAllPoints - points;
  }
  if (is_at_risk_) best_score_ = std::max(best_score_, number_of(pid, "oom_score"));
}

void OomScores::drop_some_pages() {
  const std::lock_guard lock(mutex_);
  std::byte*& place = *dropped_until_;
  for (const Time began = read_clock(); read_clock() - began < timing::kTick / 4;) {
    const auto window = windows_.upper_bound(place);
    if (window == windows_.end()) return dropped_until_.reset();
    place = std::max(place, window->second);
    const std::ptrdiff_t bytes = std::min(window->first - place, kDroppedAtOnce);
    madvise(std::exchange(place, place + bytes), bytes, MADV_DONTNEED);
  }
}

void OomScores::add_window(const Mapping& mapping) {
  const std::size_t lead = reinterpret_cast<std::uintptr_t>(mapping.data()) % page_bytes();
  const std::lock_guard lock(mutex_);
  windows_.emplace(mapping.data() + mapping.size(), mapping.data() - lead);
}

void OomScores::remove_window(const Mapping& mapping) {
  const std::lock_guard lock(mutex_);
  windows_.erase(mapping.data() + mapping.size());
}

}  // namespace tidelock::engine
