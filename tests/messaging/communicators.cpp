// Creating, using and freeing communicators among live ranks. Needs at least four.
#include <malloc.h>

#include <algorithm>
#include <string>

#include "messaging/support.hpp"

using namespace test;

namespace {

template <class Keep>
std::vector<int> world_ranks_where(Keep keep) {
  std::vector<int> members;
  for (int rank = 0; rank < ranks; ++rank) {
    if (keep(rank)) members.push_back(rank);
  }
  return members;
}

// Passes world ranks round a ring, which checks that all agree on the members, and frees `comm`.
void use_and_free(MPI_Comm comm, const std::vector<int>& members) {
  CHECK(members_of(comm) == members);
  const int size = size_of(comm);
  const int before = (rank_in(comm) + size - 1) % size;
  int got = -1;
  CHECK_MPI(MPI_Sendrecv(&me, 1, MPI_INT, (rank_in(comm) + 1) % size, 0, &got, 1, MPI_INT,
                         MPI_ANY_SOURCE, MPI_ANY_TAG, comm, MPI_STATUS_IGNORE));
  CHECK_EQ(got, members[before]);
  CHECK_MPI(MPI_Comm_free(&comm));
}

CASE(duplicates_keep_their_messages_apart) {
  MPI_Comm comms[3];
  MPI_Request requests[2];
  CHECK_MPI(MPI_Comm_idup(world, &comms[0], &requests[0]));
  CHECK_MPI(MPI_Comm_idup(world, &comms[1], &requests[1]));
  CHECK_MPI(MPI_Comm_dup(world, &comms[2]));
  CHECK_MPI(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
  for (int i = 0; i < 3; ++i) CHECK_MPI(MPI_Send(&i, 1, MPI_INT, (me + 1) % ranks, 0, comms[i]));
  for (int i = 2; i >= 0; --i) {
    int got = -1;
    int relation = 0;
    CHECK_MPI(MPI_Recv(&got, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, comms[i], MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Comm_compare(world, comms[i], &relation));
    CHECK(got == i && relation == MPI_CONGRUENT);
    CHECK_MPI(MPI_Comm_free(&comms[i]));
  }
}

CASE(a_split_orders_by_key) {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_split(world, me == 1 ? MPI_UNDEFINED : me % 3, -me, &comm));
  CHECK((comm == MPI_COMM_NULL) == (me == 1));
  if (me == 1) return;
  auto members = world_ranks_where([](int rank) { return rank != 1 && rank % 3 == me % 3; });
  std::ranges::reverse(members);
  use_and_free(comm, members);
}

CASE(a_shared_split_follows_machines) {
  char name[MPI_MAX_PROCESSOR_NAME];
  int length = 0;
  MPI_Get_processor_name(name, &length);
  const unsigned long mine = std::hash<std::string>{}(name);
  std::vector<unsigned long> machines(ranks);
  MPI_Allgather(&mine, 1, MPI_UNSIGNED_LONG, machines.data(), 1, MPI_UNSIGNED_LONG, world);
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &comm));
  use_and_free(comm, world_ranks_where([&](int rank) { return machines[rank] == mine; }));
}

CASE(groups_become_communicators) {
  const auto members = world_ranks_where([](int rank) { return rank % 2 == me % 2; });
  MPI_Group everyone;
  MPI_Group half;
  MPI_Comm_group(world, &everyone);
  MPI_Group_incl(everyone, static_cast<int>(members.size()), members.data(), &half);
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_create(world, half, &comm));
  MPI_Comm refused;
  CHECK_CLASS(MPI_Comm_create(comm, everyone, &refused), MPI_ERR_GROUP);
  use_and_free(comm, members);
  for (int round = 0; round < 3 * (me % 2); ++round) {
    CHECK_MPI(MPI_Comm_create_group(world, half, 7, &comm));
    use_and_free(comm, members);
  }
  MPI_Group_free(&half);
  MPI_Group_free(&everyone);
}

CASE(groups_alone_are_enough) {
  MPI_Group everyone;
  MPI_Group halves[2];
  MPI_Comm_group(world, &everyone);
  for (int odd = 0; odd < 2; ++odd) {
    int range[1][3] = {{odd, ranks - 1, 2}};
    MPI_Group_range_incl(everyone, 1, range, &halves[odd]);
  }
  MPI_Comm comm;
  CHECK_MPI(
      MPI_Comm_create_from_group(halves[me % 2], "half", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm));
  use_and_free(comm, world_ranks_where([](int rank) { return rank % 2 == me % 2; }));
  CHECK_MPI(MPI_Intercomm_create_from_groups(halves[me % 2], 0, halves[1 - me % 2], 0, "both",
                                             MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm));
  int flag = me % 2;
  CHECK_MPI(MPIX_Comm_agree(comm, &flag));
  CHECK_EQ(flag, 1 - me % 2);
  CHECK_MPI(MPI_Comm_free(&comm));
  for (MPI_Group* group : {&everyone, &halves[0], &halves[1]}) MPI_Group_free(group);
}

CASE(intercommunicators_join_and_merge) {
  const bool odd = me % 2 == 1;
  MPI_Comm half;
  MPI_Comm inter;
  MPI_Comm copy;
  MPI_Comm merged;
  CHECK_MPI(MPI_Comm_split(world, me % 2, 0, &half));
  CHECK_MPI(MPI_Intercomm_create(half, 1, world, odd ? 2 : 3, 4, &inter));
  CHECK_MPI(MPI_Comm_dup(inter, &copy));
  if (me / 2 < ranks / 2) {
    int got = -1;
    CHECK_MPI(MPI_Sendrecv(&me, 1, MPI_INT, me / 2, 0, &got, 1, MPI_INT, me / 2, 0, copy,
                           MPI_STATUS_IGNORE));
    CHECK_EQ(got, me ^ 1);
  }
  int flag = odd ? 0b011 : 0b110;
  CHECK_MPI(MPIX_Comm_agree(copy, &flag));
  CHECK_EQ(flag, odd ? 0b110 : 0b011);
  CHECK_MPI(MPI_Intercomm_merge(copy, !odd, &merged));
  auto members = world_ranks_where([](int) { return true; });
  std::stable_partition(members.begin(), members.end(), [](int rank) { return rank % 2 == 1; });
  use_and_free(merged, members);
  for (MPI_Comm* comm : {&copy, &inter, &half}) CHECK_MPI(MPI_Comm_free(comm));
}

CASE(a_request_outlives_its_communicator) {
  MPI_Comm comm;
  MPI_Request request;
  int values[2] = {1, 2};
  int got = 0;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  CHECK_MPI(MPI_Irecv(&got, 1, MPI_INT, me, 0, comm, &request));
  CHECK_MPI(MPI_Send(values, 2, MPI_INT, me, 0, comm));
  CHECK_MPI(MPI_Comm_free(&comm));
  // Only the freed communicator's own handler lets this error return.
  for (MPI_Comm other : {world, MPI_COMM_SELF})
    MPI_Comm_set_errhandler(other, MPI_ERRORS_ARE_FATAL);
  CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_TRUNCATE);
  for (MPI_Comm other : {world, MPI_COMM_SELF}) MPI_Comm_set_errhandler(other, MPI_ERRORS_RETURN);
}

CASE(freed_communicators_leave_no_memory) {
  const auto churn = [](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      MPI_Comm comm;
      int flag = 1;
      CHECK_MPI(MPI_Comm_dup(world, &comm));
      CHECK_MPI(MPIX_Comm_agree(comm, &flag));
      CHECK_MPI(MPI_Comm_free(&comm));
    }
    return static_cast<long>(mallinfo2().uordblks);
  };
  const long before = churn(20);
  const long growth = churn(500) - before;
  CHECK_MSG(growth < 500 * 32, "the heap grew by %ld bytes", growth);
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
