// How much a link may queue. It may always queue a little, and more while that moves quickly and
// all links together stay within a budget.
#pragma once

#include "protocol/data/links.hpp"

namespace tidelock::protocol::data {

class Backlogs {
 public:
  Backlogs(const Context& context, Links& links) : context_(context), links_(links) {}

  // Whether local ranks must wait with their records for that link, whose state is locked.
  bool is_congested(const SharedLink& shared, const Turn& turn) const;
  // For Server::Host: whether the target may send the origin another share of answers.
  bool has_room(Turn& turn, Rank origin, Rank target, std::uint64_t& place);

  // In each tick, the first is called for every open link, and then the second.
  void measure(SharedLink& shared);
  void end_tick();

 private:
  bool is_backed_up(const Outbound& out, std::size_t most, const Turn& turn) const;

  const Context& context_;
  Links& links_;
  std::size_t measured_ = 0;               // in this tick
  std::atomic<bool> over_budget_ = false;  // in the last
};

}  // namespace tidelock::protocol::data
