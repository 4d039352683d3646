// Cuts a team into nearly equal runs of members.
#include "mpi/collective/shape/split.hpp"

#include <bit>

namespace tidelock::mpi::collective {
namespace {

int rounds_for(int size, int radix) {
  int rounds = 0;
  for (std::int64_t reach = 1; reach < size; reach *= radix) ++rounds;
  return rounds;
}

// The fewest parts that need no more rounds than `radix` would: 9 members at radix 8 are cut in 3.
int parts_for(int size, int radix) {
  if (size <= radix) return size;
  const int rounds = rounds_for(size, radix);
  int parts = 2;
  while (rounds_for(size, parts) > rounds) ++parts;
  return parts;
}

}  // namespace

Split Split::of(int first, int size, int parts, int me, Cut cut) {
  Split split{first, size, parts, me, 0};
  if (cut == Cut::kAtPowersOfTwo) {
    split.width = static_cast<int>(std::bit_ceil(static_cast<unsigned>((size - 1) / parts + 1)));
    split.parts = (size - 1) / split.width + 1;
  }
  split.my_part = split.part_of(me);
  return split;
}

boost::container::static_vector<int, 2> Split::choosers_in(int part) const {
  boost::container::static_vector<int, 2> choosers;
  const int end = start(part + 1);
  for (int member = start(part) + me - start(my_part); member < end; member += size_of(my_part)) {
    choosers.push_back(member);
  }
  return choosers;
}

Splits splits_of(const Team& team, int radix, Cut cut) {
  Splits splits;
  for (int first = 0, size = team.size; size > 1;) {
    const Split split = Split::of(first, size, parts_for(size, radix), team.me, cut);
    splits.push_back(split);
    first = split.start(split.my_part);
    size = split.size_of(split.my_part);
  }
  return splits;
}

}  // namespace tidelock::mpi::collective
