// The calls that query groups and make new ones from them.
#include <span>

#include "mpi/binding/api.hpp"
#include "mpi/core/error.hpp"
#include "mpi/core/group.hpp"

namespace tidelock::api {
using namespace mpi;
namespace {

template <class T>
std::span<T> list(T* items, int n) {
  if (n < 0) throw Error(MPI_ERR_ARG, "the number of ranks, {}, is negative", n);
  return {items, static_cast<std::size_t>(n)};
}

// Distinct ranks of a group, in the order named.
class Selection {
 public:
  Selection(MPI_Group group, std::span<const int> ranks)
      : group_(group_of(group)), chosen_(group_->size()) {
    for (const int rank : ranks) add(rank);
  }

  Selection(MPI_Group group, std::span<int[3]> ranges) : Selection(group, std::span<const int>()) {
    for (const auto& [first, last, stride] : ranges) {
      if (stride == 0 || (stride > 0 ? first > last : first < last)) {
        throw Error(MPI_ERR_ARG, "stride {} does not lead from {} to {}", stride, first, last);
      }
      for (std::int64_t rank = first; stride > 0 ? rank <= last : rank >= last; rank += stride) {
        add(rank);
      }
    }
  }

  std::vector<Rank> included() const { return members_; }

  std::vector<Rank> excluded() const {
    std::vector<Rank> rest;
    for (int rank = 0; rank < group_->size(); ++rank) {
      if (!chosen_[rank]) rest.push_back(group_->job_rank(rank));
    }
    return rest;
  }

 private:
  void add(std::int64_t rank) {
    check_rank(rank, group_->size());
    if (chosen_[rank]) throw Error(MPI_ERR_RANK, "rank {} is named twice", rank);
    chosen_[rank] = true;
    members_.push_back(group_->job_rank(static_cast<int>(rank)));
  }

  GroupPtr group_;
  std::vector<bool> chosen_;
  std::vector<Rank> members_;
};

// The members of `group` that are in `other`, or those that are not.
std::vector<Rank> filter(MPI_Group group, MPI_Group other, bool inside) {
  std::vector<Rank> members = group_of(group)->members();
  std::erase_if(members, [&, set = group_of(other)](Rank r) { return set->contains(r) != inside; });
  return members;
}

void publish(std::vector<Rank> members, MPI_Group* newgroup) {
  *newgroup = new_handle(Group::of(std::move(members)));
}

}  // namespace

void Group_size(MPI_Group group, int* size) { *size = group_of(group)->size(); }

void Group_rank(MPI_Group group, int* rank) { *rank = group_of(group)->my_rank(); }

void Group_compare(MPI_Group group1, MPI_Group group2, int* result) {
  *result = group_of(group1)->compare(*group_of(group2));
}

void Group_translate_ranks(MPI_Group group1, int n, const int ranks1[], MPI_Group group2,
                           int ranks2[]) {
  const GroupPtr from = group_of(group1);
  const GroupPtr to = group_of(group2);
  for (const int rank : list(ranks1, n)) {
    if (rank != MPI_PROC_NULL) check_rank(rank, from->size());
  }
  for (int& translated : list(ranks2, n)) {
    const int rank = *ranks1++;
    translated = rank == MPI_PROC_NULL ? rank : to->rank_of(from->job_rank(rank));
  }
}

void Group_incl(MPI_Group group, int n, const int ranks[], MPI_Group* newgroup) {
  publish(Selection(group, list(ranks, n)).included(), newgroup);
}

void Group_excl(MPI_Group group, int n, const int ranks[], MPI_Group* newgroup) {
  publish(Selection(group, list(ranks, n)).excluded(), newgroup);
}

void Group_range_incl(MPI_Group group, int n, int ranges[][3], MPI_Group* newgroup) {
  publish(Selection(group, list(ranges, n)).included(), newgroup);
}

void Group_range_excl(MPI_Group group, int n, int ranges[][3], MPI_Group* newgroup) {
  publish(Selection(group, list(ranges, n)).excluded(), newgroup);
}

void Group_union(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  std::vector<Rank> members = group_of(group1)->members();
  for (const Rank rank : filter(group2, group1, false)) members.push_back(rank);
  publish(std::move(members), newgroup);
}

void Group_intersection(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  publish(filter(group1, group2, true), newgroup);
}

void Group_difference(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  publish(filter(group1, group2, false), newgroup);
}

}  // namespace tidelock::api
