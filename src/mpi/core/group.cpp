// The two representations of a group, and its handles.
#include "mpi/core/group.hpp"

#include <algorithm>
#include <numeric>

#include "mpi/binding/api.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi {
namespace {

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
  group.sorted_.resize(members.size());
  std::iota(group.sorted_.begin(), group.sorted_.end(), 0);
  std::ranges::sort(group.sorted_, {}, [&](int rank) { return members[rank]; });
  group.members_ = std::move(members);
  group.my_rank_ = group.rank_of(port::my_rank());
  return std::make_shared<Group>(std::move(group));
}

int Group::search(Rank job_rank) const {
  if (stride_ != 0) {
    const int distance = static_cast<int>(job_rank) - first_;
    const int rank = distance / stride_;
    return distance % stride_ == 0 && rank >= 0 && rank < size_ ? rank : MPI_UNDEFINED;
  }
  const auto found =
      std::ranges::lower_bound(sorted_, job_rank, {}, [&](int rank) { return members_[rank]; });
  return found != sorted_.end() && members_[*found] == job_rank ? *found : MPI_UNDEFINED;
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
