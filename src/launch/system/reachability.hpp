// Whether servers are there, asked without their noticing.
#pragma once

#include <vector>

#include "base/address.hpp"
#include "base/clock.hpp"

namespace tidelock::launch {

// Calls them all at once, and returns the index of each that takes no call within `patience`.
std::vector<std::size_t> find_silent(const std::vector<Address>& addresses, Time patience);

}  // namespace tidelock::launch
