// A machine's health, as events and the status give it.
#pragma once

#include "launch/link/json.hpp"
#include "protocol/health/machine_health.hpp"

namespace tidelock::launch {

std::string name_of(protocol::Health health);
// Its `cause` in one word, and its `reason` with the figures.
Json describe_slowness(const protocol::Slowness& slowness);

}  // namespace tidelock::launch
