// Names for the things in a job, and its units of time and bytes.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace tidelock {

using Rank = std::uint32_t;       // in MPI_COMM_WORLD
using MachineId = std::uint32_t;  // index into Job::machines
using ContextId = std::uint64_t;  // of a communicator or window; never reused within a job

// A duration, or an instant counted from an origin that each machine picks for itself.
using Time = std::chrono::nanoseconds;
using namespace std::chrono_literals;

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

}  // namespace tidelock
