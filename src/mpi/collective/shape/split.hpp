// Cuts a team into nearly equal runs of members, again and again. Every tree and butterfly follows
// these cuts, so that any size takes the least number of rounds and the members stay in order.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "mpi/collective/shape/team.hpp"

namespace tidelock::mpi::collective {

// Members [first, first + size) in `parts` parts, whose sizes differ by one at most.
struct Split {
  int first;
  int size;
  int parts;
  int me;
  int my_part;

  // start(parts) is the end of the last part.
  int start(int part) const { return first + static_cast<int>(std::int64_t{part} * size / parts); }
  int size_of(int part) const { return start(part + 1) - start(part); }
  int part_of(int member) const {
    return static_cast<int>(((member - first + std::int64_t{1}) * parts - 1) / size);
  }

  // The one member of another part that I choose as my partner.
  int chosen_in(int part) const { return start(part) + (me - start(my_part)) % size_of(part); }
  // The members of another part that choose me: none, one or two.
  boost::container::static_vector<int, 2> choosers_in(int part) const;
};

using Splits = boost::container::static_vector<Split, 31>;

// From the split of the whole team down to the one that leaves me alone. None has more than
// `radix` parts.
Splits splits_of(const Team& team, int radix);

}  // namespace tidelock::mpi::collective
