// Finds the machines and seats the ranks in groups.
#include "world.hpp"

#include <algorithm>
#include <chrono>
#include <map>
#include <tuple>

namespace ensemble {
namespace {

std::chrono::steady_clock::time_point clock_start;

// For each rank, the lowest rank of its machine.
std::vector<int> first_neighbours(int ranks_per_machine) {
  int first = world_rank();
  if (ranks_per_machine > 0) {
    first -= first % ranks_per_machine;
  } else {
    MPI_Comm machine;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    MPI_Bcast(&first, 1, MPI_INT, 0, machine);
    MPI_Comm_free(&machine);
  }
  std::vector<int> all(world_size());
  MPI_Allgather(&first, 1, MPI_INT, all.data(), 1, MPI_INT, MPI_COMM_WORLD);
  return all;
}

int ask_world(int (*query)(MPI_Comm, int*)) {
  int answer = 0;
  query(MPI_COMM_WORLD, &answer);
  return answer;
}

}  // namespace

int world_rank() {
  static const int rank = ask_world(MPI_Comm_rank);
  return rank;
}

int world_size() {
  static const int size = ask_world(MPI_Comm_size);
  return size;
}

void start_clock() {
  MPI_Barrier(MPI_COMM_WORLD);  // wakes cold links, so that the second lets everyone go together
  MPI_Barrier(MPI_COMM_WORLD);
  clock_start = std::chrono::steady_clock::now();
}

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - clock_start).count();
}

void catch_up(double time) {
  const std::chrono::duration<double> behind(std::max(time - now(), 0.0));
  clock_start -= std::chrono::duration_cast<std::chrono::nanoseconds>(behind);
}

// A spread group takes one rank from each of `group` consecutive machines. All ranks of a machine
// then have the same seat, so their strips go to the same four machines and can share packets.
Placement::Placement(const Options& options) {
  std::map<int, int> machine_of_first;
  std::vector<int> ranks_seen(world_size());
  std::vector<std::tuple<int, int, int>> order;
  for (int rank = 0; const int first : first_neighbours(options.ranks_per_machine)) {
    const int machine = machine_of_first.emplace(first, machine_of_first.size()).first->second;
    machine_of_.push_back(machine);
    order.emplace_back(options.spread ? machine / options.group : machine, ranks_seen[machine]++,
                       rank++);
  }
  machines_ = static_cast<int>(machine_of_first.size());
  std::ranges::sort(order);
  for (int index = 0; index < world_size(); ++index) {
    const int rank = std::get<2>(order[index]);
    if (index % options.group == 0) groups_.emplace_back();
    groups_.back().push_back(rank);
    if (rank != world_rank()) continue;
    group_ = index / options.group;
    seat_ = index % options.group;
  }
}

}  // namespace ensemble
