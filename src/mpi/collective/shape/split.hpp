// Cuts a team into nearly equal runs of members, again and again. Every tree and butterfly follows
// these cuts, so that any size takes the least number of rounds and the members stay in order.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "mpi/collective/shape/team.hpp"

namespace tidelock::mpi::collective {

enum class Cut : std::uint8_t {
  kEven,  // the parts' sizes differ by one at most
  // All but the last have one size, a power of two, so that they hold few terms of a reduction.
  kAtPowersOfTwo,
};

// Members [first, first + size) in `parts` parts.
struct Split {
  int first;
  int size;
  int parts;
  int me;
  int my_part;
  int width = 0;  // of a part, unless the cut is even

  // A split into at most `parts` parts, as seen by the member `me`.
  static Split of(int first, int size, int parts, int me, Cut cut);

  // start(parts) is the end of the last part.
  int start(int part) const {
    if (width > 0) return first + std::min(part * width, size);
    return first + static_cast<int>(std::int64_t{part} * size / parts);
  }
  int size_of(int part) const { return start(part + 1) - start(part); }
  int part_of(int member) const {
    if (width > 0) return (member - first) / width;
    return static_cast<int>(((member - first + std::int64_t{1}) * parts - 1) / size);
  }

  // These two are for even cuts. The one member of another part that I choose as my partner.
  int chosen_in(int part) const { return start(part) + (me - start(my_part)) % size_of(part); }
  // The members of another part that choose me: none, one or two.
  boost::container::static_vector<int, 2> choosers_in(int part) const;
};

using Splits = boost::container::static_vector<Split, 31>;

// From the split of the whole team down to the one that leaves me alone. None has more than
// `radix` parts.
Splits splits_of(const Team& team, int radix, Cut cut = Cut::kEven);

}  // namespace tidelock::mpi::collective
