// Keeps news from overtaking the writes that it ends. Before any rank here is told of a failure or
// of a window's revocation, the servers here are fenced and the End is logged. Every link then
// carries it ahead of its next record, so whatever follows from the news finds fencing in place.
// A report is news too, so none is filed before that.
#pragma once

#include "protocol/data/end_log.hpp"
#include "protocol/data/handlers.hpp"
#include "protocol/data/local_ranks.hpp"

namespace tidelock::protocol::data {

class Fences {
 public:
  Fences(const Context& context, Handlers& handlers, EndLog& ends, LocalRanks& ranks);

  // Each must come before any rank is told. Afterwards no write of that rank or machine, or to that
  // window, lands here, or on any machine that has had a later record from here.
  void fence_off_rank(Turn& turn, Rank rank);
  void fence_off_machine(Turn& turn, MachineId machine);
  // Ignores a context that is no window's here.
  void fence_off_window(Turn& turn, const wire::Revocation& revocation);

  // Logs no End, so no rank may be told until every member's machine has done the same. Returns
  // whether it is a window's.
  bool fence_here(Turn& turn, const wire::Revocation& revocation);

 private:
  void take_end(Turn& turn, const wire::End& end, Bytes tail);

  const Context& context_;
  EndLog& ends_;
  LocalRanks& ranks_;
};

}  // namespace tidelock::protocol::data
