// Lets a rank sleep until each of several origins has written to one of its windows.
#pragma once

#include <array>

#include "wire/origin_watch.hpp"

namespace tidelock::mpi::port {

// What the rank has learnt of writes. Each finding is dated by a count, which starts above zero.
struct WritesSeen {
  std::uint64_t count = 0;
  std::array<std::uint64_t, wire::kOriginBits> by_bit{};

  // Those of the origins that have not written since the count was `since`.
  wire::OriginBits silent(wire::OriginBits origins, std::uint64_t since) const;
};

// Brings that up to date, and has every origin's next write noticed. `news` is a count whose every
// change is taken for a write by all.
const WritesSeen& watch_origins(std::uint64_t news);

// Like wait(), but it also ends once all of `origins` have written since watch_origins(), and that
// many unlocks have been answered. Until then, answers may not end it.
void wait_for_origins(wire::OriginBits origins, std::size_t answers);

}  // namespace tidelock::mpi::port
