// Asks MPI about the job.
#include "world.hpp"

#include <algorithm>
#include <numeric>

namespace ensemble {
namespace {

struct Regulars {
  Regulars() {
    int size = 0;
    MPI_Comm_size(comm, &size);
    MPI_Comm_rank(comm, &own);
    ranks.resize(size);
    std::iota(ranks.begin(), ranks.end(), 0);
  }

  MPI_Comm comm = MPI_COMM_WORLD;
  std::vector<int> ranks;
  int own = 0;
};

Regulars& regulars() {
  static Regulars all;
  return all;
}

}  // namespace

Birth birth() {
#ifdef TIDELOCK
  MPI_Comm comm = MPI_COMM_NULL;
  MPIX_Comm_get_respawned(&comm);
  if (comm != MPI_COMM_NULL) return Birth::kSubstitute;
  MPI_Comm_get_parent(&comm);
  if (comm != MPI_COMM_NULL) return Birth::kRecruit;
#endif
  return Birth::kLaunched;
}

int world_rank() { return regulars().own; }

int world_size() { return regulars().ranks.back() + 1; }

void take_number(int rank) { regulars().own = rank; }

void set_regulars(MPI_Comm comm, std::vector<int> ranks) {
  int index = 0;
  MPI_Comm_rank(comm, &index);
  take_number(ranks[index]);
  regulars().comm = comm;
  regulars().ranks = std::move(ranks);
}

MPI_Comm all_regulars() { return regulars().comm; }

int index_of_regular(int rank) { return index_in_sorted(regulars().ranks, rank); }

std::vector<int> members_of(MPI_Comm comm) {
  MPI_Group all;
  MPI_Group group;
  MPI_Comm_group(regulars().comm, &all);
  MPI_Comm_group(comm, &group);
  int size = 0;
  MPI_Group_size(group, &size);
  std::vector<int> indices(size);
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<int> ranks(size);
  MPI_Group_translate_ranks(group, size, indices.data(), all, ranks.data());
  MPI_Group_free(&all);
  MPI_Group_free(&group);
  for (int& rank : ranks) rank = regulars().ranks[rank];
  return ranks;
}

int index_in(const std::vector<int>& ranks, int rank) {
  const auto found = std::ranges::find(ranks, rank);
  return found == ranks.end() ? -1 : static_cast<int>(found - ranks.begin());
}

int index_in_sorted(const std::vector<int>& ranks, int rank) {
  if (rank >= 0 && rank < std::ssize(ranks) && ranks[rank] == rank) return rank;  // until a loss
  const auto found = std::ranges::lower_bound(ranks, rank);
  return found == ranks.end() || *found != rank ? -1 : static_cast<int>(found - ranks.begin());
}

}  // namespace ensemble
