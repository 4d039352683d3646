// Cuts a team into nearly equal runs of members.
#include "mpi/collective/shape/split.hpp"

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

boost::container::static_vector<int, 2> Split::choosers_in(int part) const {
  boost::container::static_vector<int, 2> choosers;
  const int end = start(part + 1);
  for (int member = start(part) + me - start(my_part); member < end; member += size_of(my_part)) {
    choosers.push_back(member);
  }
  return choosers;
}

Splits splits_of(const Team& team, int radix) {
  Splits splits;
  for (int first = 0, size = team.size; size > 1;) {
    Split split{first, size, parts_for(size, radix), team.me, 0};
    split.my_part = split.part_of(team.me);
    splits.push_back(split);
    first = split.start(split.my_part);
    size = split.size_of(split.my_part);
  }
  return splits;
}

}  // namespace tidelock::mpi::collective
