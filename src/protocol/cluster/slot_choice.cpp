#include "protocol/cluster/slot_choice.hpp"

#include <algorithm>
#include <random>
#include <tuple>

namespace tidelock::protocol::cluster {
namespace {

// Each takes room in the ballot, which could have held another world.
constexpr int kSpareRuns = 3;
constexpr std::uint32_t kSpareSlots = 64;

}  // namespace

std::uint32_t Room::slots() const {
  std::uint32_t sum = 0;
  for (const SlotRun& run : runs) sum += run.count;
  return sum;
}

// The emptiest machine comes first. That keeps a world together, and spreads worlds out.
// One that has been slow is empty because its ranks fled, and may be slow again under new ones.
std::vector<SlotRun> choose_slots(const std::vector<Room>& rooms, std::uint32_t size,
                                  std::uint64_t token) {
  std::mt19937_64 random(token);
  std::vector<std::tuple<bool, std::uint32_t, bool, std::int64_t, std::uint64_t, const Room*>>
      order;
  for (const Room& room : rooms) {
    if (room.runs.empty()) continue;
    order.emplace_back(room.is_slow, room.times_slow, room.has_group, -std::int64_t{room.slots()},
                       random(), &room);
  }
  std::ranges::sort(order);

  std::vector<SlotRun> chosen;
  std::uint32_t listed = 0;
  int spare_runs = 0;
  for (const auto& [is_slow, times_slow, has_group, fullness, chance, room] : order) {
    for (std::size_t i = 0; i < room->runs.size(); ++i) {
      if (listed == size + kSpareSlots || (listed >= size && ++spare_runs > kSpareRuns)) {
        return chosen;
      }
      SlotRun run = room->runs[(chance + i) % room->runs.size()];
      run.count = std::min(run.count, size + kSpareSlots - listed);
      listed += run.count;
      chosen.push_back(run);
    }
  }
  if (listed < size) chosen.clear();
  return chosen;
}

}  // namespace tidelock::protocol::cluster
