// How the ranks of a communicator count their offers of each name.
#pragma once

#include <functional>
#include <list>

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/state/drag.hpp"

namespace tidelock::mpi::state {

using checkpoint::Name;

// The offers of one name.
struct Series {
  // While its first rank looks for an earlier offer to meet at: see notices.hpp.
  struct Summons {
    std::int64_t made_at = 0;  // that rank's count
    int unanswered = 0;
    std::int64_t highest = 0;  // count
  };

  bool is_meeting() const { return count == next_meeting || count == summoned_to; }

  Name name;
  std::uint64_t serial = 0;  // on its communicator
  std::int64_t count = 0;    // of the offers so far
  std::int64_t last_meeting = 0;
  std::int64_t next_meeting = 1;
  std::int64_t summoned_to = 0;
  std::optional<Summons> summons;
  Time met_at{};
  Time overdue_at{};        // by read_coarse_clock()
  std::int64_t step = 0;    // of the last offer
  bool is_claimed = false;  // as offered
  bool is_put_off = false;  // its save, at the last meeting
  // The count at which its task ended. Until a later offer, the engine expects no save of it.
  std::int64_t ended_at = INT64_MAX;
  std::optional<Time> in_line_since;  // for its turn, as a time of day
  Drag drag;
};

// Every member has the same, but for the times.
struct Offers {
  ContextId context = 0;
  std::weak_ptr<Comm> comm;
  GroupPtr group;
  std::uint64_t machines = 0;
  std::uint64_t serials = 0;
  double bytes = 0;          // of all members, at the last meeting
  std::list<Series> series;  // the last to have met is first
  Time pause{};              // of the last save
  Time drag{};               // likewise
};

Offers& offers_on(Comm& comm);
// Null unless the communicator remembers it.
Series* find_series(ContextId context, const char* name);
Series& bring_to_front(Offers& offers, const Name& name);
// On all communicators.
void for_each_series(const std::function<void(Offers&, Series&)>& visit);

bool is_within(const Group& part, const Group& whole);

}  // namespace tidelock::mpi::state
