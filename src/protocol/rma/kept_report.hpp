// A report outside any ledger, as it passes from one job to the next.
#pragma once

#include <vector>

#include "protocol/observation.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol {

struct KeptReport {
  Rank origin = 0;
  Cause cause{};
  std::vector<wire::Ranges> ranges;
};

}  // namespace tidelock::protocol
