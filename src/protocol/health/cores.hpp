// How much of its cores' time a machine loses, and to what.
#pragma once

#include <array>
#include <bit>
#include <optional>

#include "protocol/health/vitals.hpp"

namespace tidelock::protocol::health {

// What the kernel says of one period. Amounts of processor time are in cores.
struct CoreReading {
  static constexpr std::size_t kBits = 64;

  std::uint32_t kernel = 0;  // these two as in Vitals
  std::uint64_t cores = 0;
  std::size_t core_count = 1;
  std::size_t ranks = 0;
  std::array<double, kBits> busy{};  // with any work at all, for each bit of `cores`
  double used = 0;                   // by the ranks and the engine
  // By the engine's threads and the first of each rank: on a core, and ready but without one.
  double running = 0;
  double waiting = 0;
  std::optional<double> quota;
  double stopped = 0;  // the share of the period in which the engine was not even ready

  double busy_share() const;  // of its own cores
  // Or else the job has no use for the time that it does not get.
  bool is_held_up() const { return waiting > running && waiting > 0.1; }
  // By its own ranks, so many of which are ready that the engine seldom gets to read.
  bool is_swamped() const {
    return waiting > 10 * running && 2 * used > static_cast<double>(core_count);
  }
  bool wants_all_cores() const;
};

// The cores that a machine's ranks have ever had. A reading has only those of the ranks that are
// left, and at last of one.
class CoresUsed {
 public:
  CoreReading widen(CoreReading reading) {
    if (reading.ranks == 0) return reading;
    reading.cores = cores_ |= reading.cores;
    reading.core_count = count_ =
        std::max({count_, reading.core_count, static_cast<std::size_t>(std::popcount(cores_))});
    return reading;
  }

 private:
  std::uint64_t cores_ = 0;
  std::size_t count_ = 0;
};

// Fills in the figures about cores. `knows_all` says that the job has no machine but `neighbours`.
void describe_cores(const CoreReading& reading, const std::vector<Vitals>& neighbours,
                    bool knows_all, Vitals& own);

}  // namespace tidelock::protocol::health
