// Asks MPI about the job.
#include "world.hpp"

#include <algorithm>
#include <chrono>
#include <numeric>

namespace ensemble {
namespace {

std::chrono::steady_clock::time_point clock_start = std::chrono::steady_clock::now();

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

void start_clock() { clock_start = std::chrono::steady_clock::now(); }

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - clock_start).count();
}

std::vector<int> members_of(MPI_Comm comm) {
  MPI_Group world;
  MPI_Group group;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Comm_group(comm, &group);
  int size = 0;
  MPI_Group_size(group, &size);
  std::vector<int> numbers(size);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::vector<int> ranks(size);
  MPI_Group_translate_ranks(group, size, numbers.data(), world, ranks.data());
  MPI_Group_free(&world);
  MPI_Group_free(&group);
  return ranks;
}

int index_in(const std::vector<int>& ranks, int rank) {
  const auto found = std::ranges::find(ranks, rank);
  return found == ranks.end() ? -1 : static_cast<int>(found - ranks.begin());
}

}  // namespace ensemble
