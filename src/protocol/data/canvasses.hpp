// Answers a wire::Canvass in a local rank's place, or hands it to that rank.
#pragma once

#include <set>

#include "protocol/data/router.hpp"

namespace tidelock::protocol::data {

class Canvasses {
 public:
  Canvasses(const Context& context, Handlers& handlers, LocalRanks& ranks, Router& router);

 private:
  void answer(Turn& turn, const wire::Record& request);
  std::optional<std::uint64_t> value_for(Rank rank, wire::Canvass::Topic topic);
  void deliver(Turn& turn, const wire::Record& record);

  const Context& context_;
  LocalRanks& ranks_;
  Router& router_;
  Mutex mutex_;
  std::set<Rank> without_locks_;
};

}  // namespace tidelock::protocol::data
