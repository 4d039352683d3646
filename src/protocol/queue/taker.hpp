// The ranks that take a task together.
#pragma once

#include <vector>

#include "protocol/queue/layout.hpp"

namespace tidelock::protocol::queue {

struct Member {
  std::int64_t seat = 0;
  Rank rank = 0;

  friend auto operator<=>(const Member&, const Member&) = default;
};

using Taker = std::vector<Member>;  // sorted

}  // namespace tidelock::protocol::queue
