// The representations of a group, and its handles.
#include "mpi/core/group.hpp"

#include <algorithm>
#include <numeric>

#include "mpi/binding/api.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi {
namespace {

// A plain list is the quickest to read, so runs are for large groups where they save much.
constexpr std::size_t kMostAlwaysListed = 256;
constexpr std::size_t kLeastMeanRun = 8;
constexpr int kIndexEvery = 128;

HandleTable<MPI_Group, const Group> groups{MPI_GROUP_NULL, MPI_ERR_GROUP, "group"};

}  // namespace

GroupPtr Group::world() {
  static const GroupPtr kWorld = strided(port::world_start(), static_cast<int>(port::world_size()));
  return kWorld;
}

GroupPtr Group::empty() {
  static const GroupPtr kEmpty = strided(0, 0);
  return kEmpty;
}

GroupPtr Group::strided(Rank first, int size, int stride) {
  Group group;
  group.size_ = size;
  group.first_ = static_cast<int>(first);
  group.stride_ = stride;
  group.my_rank_ = group.rank_of(port::my_rank());
  return std::make_shared<Group>(std::move(group));
}

GroupPtr Group::of(std::vector<Rank> members) {
  const auto size = static_cast<int>(members.size());
  if (size == 0) return empty();
  const Rank step = size == 1 ? 1 : members[1] - members[0];
  const auto uneven = [&](Rank a, Rank b) { return b - a != step; };
  if (std::ranges::adjacent_find(members, uneven) == members.end()) {
    return strided(members[0], size, static_cast<int>(step));
  }
  Group group;
  group.size_ = size;
  group.store(std::move(members));
  group.my_rank_ = group.rank_of(port::my_rank());
  return std::make_shared<Group>(std::move(group));
}

void Group::store(std::vector<Rank> members) {
  std::vector<int> starts;
  for (int rank = 0; members.size() > kMostAlwaysListed && rank < size_; ++rank) {
    if (rank == 0 || members[rank] != members[rank - 1] + 1) starts.push_back(rank);
  }
  if (starts.empty() || starts.size() * kLeastMeanRun > members.size()) {
    members_ = std::move(members);
    members_.shrink_to_fit();
  } else {
    members_.reserve(starts.size());
    for (const int start : starts) members_.push_back(members[start]);
    starts.push_back(size_);
    starts_.assign(starts.begin(), starts.end());
    for (int rank = 0; rank < size_; rank += kIndexEvery) {
      run_at_.push_back(static_cast<int>(std::ranges::upper_bound(starts, rank) - starts.begin()) -
                        1);
    }
  }
  sorted_.resize(members_.size());
  std::iota(sorted_.begin(), sorted_.end(), 0);
  std::ranges::sort(sorted_, {}, [&](int run) { return members_[run]; });
}

Rank Group::job_rank_in_runs(int rank) const {
  int run = run_at_[rank / kIndexEvery];
  while (starts_[run + 1] <= rank) ++run;
  return members_[run] + static_cast<Rank>(rank - starts_[run]);
}

int Group::search(Rank job_rank) const {
  if (stride_ != 0) {
    const int distance = static_cast<int>(job_rank) - first_;
    const int rank = distance / stride_;
    return distance % stride_ == 0 && rank >= 0 && rank < size_ ? rank : MPI_UNDEFINED;
  }
  const auto after =
      std::ranges::upper_bound(sorted_, job_rank, {}, [&](int run) { return members_[run]; });
  if (after == sorted_.begin()) return MPI_UNDEFINED;
  const int run = *std::prev(after);
  const Rank distance = job_rank - members_[run];
  if (starts_.empty()) return distance == 0 ? run : MPI_UNDEFINED;
  const auto length = static_cast<Rank>(starts_[run + 1] - starts_[run]);
  return distance < length ? starts_[run] + static_cast<int>(distance) : MPI_UNDEFINED;
}

std::vector<Rank> Group::members() const {
  std::vector<Rank> result(size_);
  for (int rank = 0; rank < size_; ++rank) result[rank] = job_rank(rank);
  return result;
}

int Group::compare(const Group& other) const {
  if (this == &other) return MPI_IDENT;
  if (size_ != other.size_) return MPI_UNEQUAL;
  int result = MPI_IDENT;
  for (int rank = 0; rank < size_; ++rank) {
    const int there = other.rank_of(job_rank(rank));
    if (there == MPI_UNDEFINED) return MPI_UNEQUAL;
    if (there != rank) result = MPI_SIMILAR;
  }
  return result;
}

GroupPtr group_of(MPI_Group handle) {
  return handle == MPI_GROUP_EMPTY ? Group::empty() : groups.share(handle);
}

MPI_Group new_handle(GroupPtr group) {
  return group->size() == 0 ? MPI_GROUP_EMPTY : groups.insert(std::move(group));
}

}  // namespace tidelock::mpi

namespace tidelock::api {

void Group_free(MPI_Group* group) {
  if (*group != MPI_GROUP_EMPTY) mpi::groups.erase(*group);
  *group = MPI_GROUP_NULL;
}

}  // namespace tidelock::api
