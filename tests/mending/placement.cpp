// Finds the machines and seats the ranks.
#include "placement.hpp"

#include <algorithm>
#include <map>
#include <tuple>

#include "faults.hpp"
#include "recovery/survivors.hpp"

namespace ensemble {
namespace {

// For each survivor, the lowest rank of its machine. False if a failure interrupted it.
bool find_first_neighbours(int ranks_per_machine, std::vector<int>& all) {
  faults::at(faults::kStart);
  int first = world_rank();
  if (ranks_per_machine > 0) {
    first -= first % ranks_per_machine;
  } else {
    MPI_Comm machine;
    if (checked(MPI_Comm_split_type(survivors(), MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine)))
      return false;
    first = members_of(machine).front();
    MPI_Comm_free(&machine);
  }
  return !checked(MPI_Allgather(&first, 1, MPI_INT, all.data(), 1, MPI_INT, survivors()));
}

}  // namespace

void Placement::find_machines() {
  machine_of_.assign(world_size(), 0);
  ranks_on_.clear();
  std::vector<int> firsts(world_size());
  together([&] { return find_first_neighbours(options_.ranks_per_machine, firsts); });
  const std::vector<int> ranks = members_of(survivors());
  std::map<int, int> machine_of_first;
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    const int machine = machine_of_first.emplace(firsts[i], machine_of_first.size()).first->second;
    machine_of_[ranks[i]] = machine;
    ranks_on_.resize(machine_of_first.size());
    ranks_on_[machine].push_back(ranks[i]);
  }
  seat_only(ranks);
}

bool Placement::is_near(int rank) const {
  return machines() > 0 && machine_of(rank) == machine_of(world_rank());
}

// A spread group takes one rank from each of `group` consecutive machines. All ranks of a machine
// then have the same seat, so their strips go to the same few machines and can share packets.
void Placement::seat_only(const std::vector<int>& ranks) {
  const int span = options_.spread ? options_.group : 1;
  std::vector<int> ranks_seen(machines());
  std::vector<std::tuple<int, int, int>> order;
  for (const int rank : ranks)
    order.emplace_back(machine_of(rank) / span, ranks_seen[machine_of(rank)]++, rank);
  std::ranges::sort(order);

  // A checkpoint fits only a group of the size that made it, so those left over are spares too.
  int seated = static_cast<int>(order.size());
  if (terms_.keeps_whole && seated > options_.group)
    seated = std::max((seated - options_.spares) / options_.group, 1) * options_.group;

  pods_.clear();
  groups_ = 0;
  const auto take_seat_among = [&](int first, int end, int pod) {
    std::vector<int> group;
    for (int index = first; index < end; ++index) group.push_back(std::get<2>(order[index]));
    const auto mine = std::ranges::find(group, world_rank());
    if (mine == group.end()) return;
    seat_ = static_cast<int>(mine - group.begin());
    mates_ = group;
    pod_ = pod;
  };
  for (int first = 0; first < seated; first += options_.group, ++groups_) {
    const int end_machine =
        options_.one_queue ? machines() : (std::get<0>(order[first]) + 1) * span;
    const int last_machine = std::min(end_machine, machines()) - 1;
    if (pods_.empty() || pods_.back().last_machine != last_machine)
      pods_.push_back({.first_group = groups_, .groups = 0, .last_machine = last_machine});
    ++pods_.back().groups;
    take_seat_among(first, std::min(first + options_.group, seated),
                    static_cast<int>(pods_.size()) - 1);
  }
  take_seat_among(seated, static_cast<int>(order.size()), -1);
}

}  // namespace ensemble
