// Finds the machines, and divides a world that is larger than a group.
#include "group.hpp"

#include <algorithm>
#include <map>
#include <tuple>

namespace ensemble {
namespace {

// By rank of the world, numbered in the order of their first ranks.
std::vector<int> find_machines(int ranks_per_machine) {
  int first = rank_in(MPI_COMM_WORLD);
  if (ranks_per_machine > 0) {
    first -= first % ranks_per_machine;
  } else {
    MPI_Comm machine;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    MPI_Bcast(&first, 1, MPI_INT, 0, machine);
    MPI_Comm_free(&machine);
  }
  std::vector<int> machines(size_of(MPI_COMM_WORLD));
  MPI_Allgather(&first, 1, MPI_INT, machines.data(), 1, MPI_INT, MPI_COMM_WORLD);
  std::map<int, int> numbers;
  for (int& each : machines) each = numbers.emplace(each, numbers.size()).first->second;
  return machines;
}

}  // namespace

// A spread group takes one rank from each of `group` consecutive machines, as --team-span does. All
// ranks of a machine then send to the same few machines, so their strips can share packets.
Group::Group(const Options& options) {
  const std::vector<int> machines = find_machines(options.ranks_per_machine);
  const bool is_divided = std::ssize(machines) > options.group;
  const int span = options.spread ? options.group : 1;
  std::vector<int> ranks_seen(machines.size());
  std::vector<std::tuple<int, int, int>> order;
  for (int each = 0; const int machine : machines)
    order.emplace_back(machine / span, ranks_seen[machine]++, each++);
  if (is_divided) std::ranges::sort(order);

  const int own = rank_in(MPI_COMM_WORLD);
  int place = 0;
  while (std::get<2>(order[place]) != own) ++place;
  if (is_divided) MPI_Comm_split(MPI_COMM_WORLD, place / options.group, place, &comm);
  rank = rank_in(comm);
  size = size_of(comm);
  for (int each = 0; each < size; ++each)
    is_far.push_back(machines[std::get<2>(order[place - rank + each])] != machines[own]);
}

}  // namespace ensemble
