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
constexpr std::uint64_t kFewPoints = 32;
constexpr std::uint64_t kRoundingPoints = 2;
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

std::uint64_t bytes_per_point() {
  static const std::uint64_t bytes = all_memory() / kAllPoints + 1;
  return bytes;
}

// What a process's resident pages are worth.
struct Points {
  std::uint64_t own = 0;
  std::uint64_t shared = 0;
};

// Of its shared memory, `own_bytes` would go with it.
Points points_of(pid_t pid, std::uint64_t own_bytes) {
  const std::uint64_t point = bytes_per_point();
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;
  std::ifstream(proc_folder(pid) + "/statm") >> resident >> resident >> shared;
  const std::uint64_t others = shared * page_bytes() - std::min(shared * page_bytes(), own_bytes);
  return {(resident * page_bytes() - others) / point, std::min(others / point, kAllPoints)};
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
    const auto [own, shared] = points_of(self, 0);
    const std::uint64_t given = number_of(self, "oom_score_adj");
    // Pages that are in use come back at once, and each costs a fault.
    const std::uint64_t freed = window_bytes_ / bytes_per_point();  // at most
    const bool is_futile =
        freed < kFewPoints &&
        own + shared + given >= kAllPoints + freed + most_own_points_ + kRoundingPoints;
    if (is_at_risk_ && !is_futile && !dropped_until_ &&
        number_of(self, "oom_score") >= best_score_) {
      dropped_until_ = nullptr;
    }
    is_at_risk_ = shared > 0 && shared + given >= kAllPoints;
    best_score_ = most_own_points_ = 0;
  }
  if (index < slots.size() && slots[index].port != nullptr) adjust(*slots[index].port);
}

void OomScores::adjust(RankPort& rank) {
  const pid_t pid = rank.pid;
  if (pid == 0 || rank.is_closed()) return;
  const auto [own, points] = points_of(pid, rank.own_bytes());
  most_own_points_ = std::max(most_own_points_, own);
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
  if (windows_.emplace(mapping.data() + mapping.size(), mapping.data() - lead).second)
    window_bytes_ += mapping.size();
}

void OomScores::remove_window(const Mapping& mapping) {
  const std::lock_guard lock(mutex_);
  if (windows_.erase(mapping.data() + mapping.size()) != 0) window_bytes_ -= mapping.size();
}

}  // namespace tidelock::engine
