// What ranks are told of each machine's health.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace tidelock::wire {

// The values are those of MPIX_HEALTH_*. A slow machine that is draining counts as draining.
enum class Health : std::uint8_t { kGood, kSlow, kDraining };

// By MachineId. A heartbeat cannot name more machines.
using HealthTable = std::array<std::atomic<Health>, 1 << 16>;

}  // namespace tidelock::wire
