// Names for the things in a job, and its units of time and bytes.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>

namespace tidelock {

// None of these four is ever reused within a job.
using Rank = std::uint32_t;  // a process, by its number in the whole job
using MachineId = std::uint32_t;
enum class WorldId : std::uint32_t {};  // ranks that were started together: one MPI_COMM_WORLD
using ContextId = std::uint64_t;        // of a communicator or window

inline constexpr Rank kMostRanks = 1 << 27;           // in the whole life of a job
inline constexpr MachineId kMostMachines = 1 << 20;   // likewise
inline constexpr std::uint32_t kMostSlots = 1 << 16;  // of a machine that joins
inline constexpr WorldId kFirstWorld{0};

// A rank's number in its own world. Only in the first world is that the same as its Rank.
enum class WorldRank : std::uint32_t {};
// Room for one rank, numbered within its machine. It passes to another once its rank has ended.
enum class SlotId : std::uint32_t {};

template <class Id>
requires std::is_enum_v<Id>
constexpr std::uint32_t number_of(Id id) { return static_cast<std::uint32_t>(id); }

struct Place {
  MachineId machine = 0;
  SlotId slot{};

  friend auto operator<=>(const Place&, const Place&) = default;
};

// A duration, or an instant counted from an origin that each machine picks for itself.
using Time = std::chrono::nanoseconds;
using namespace std::chrono_literals;

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

}  // namespace tidelock
