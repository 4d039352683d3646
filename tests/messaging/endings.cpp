// Calls that must end although a partner never does its part. One case at a time, on four ranks.
#include <sys/resource.h>

#include <fstream>

#include "messaging/support.hpp"

using namespace test;

namespace {

// The groups are {0, 1} and {2, 3}, led by 0 and 2.
CASE(both_groups_fail_to_make_an_intercommunicator) {
  const int victim = number("victim", 2);
  MPI_Comm half;
  MPI_Comm both;
  MPI_Group everyone;
  MPI_Group sides[2];
  MPI_Comm_group(world, &everyone);
  for (const int side : {0, 1}) {
    const int members[] = {2 * side, 2 * side + 1};
    MPI_Group_incl(everyone, 2, members, &sides[side]);
  }
  CHECK_MPI(MPI_Comm_split(world, me / 2, me, &half));
  if (me == victim) {
    for (int rank = 0; rank < ranks; ++rank)
      if (rank != me) hear(rank);
    raise(SIGKILL);
  }
  tell(victim);
  for (int attempt = 0; attempt < 2; ++attempt) {
    CHECK_CLASS(MPI_Intercomm_create(half, 0, world, me < 2 ? 2 : 0, 1, &both),
                MPIX_ERR_PROC_FAILED);
    CHECK_CLASS(MPI_Intercomm_create_from_groups(sides[me / 2], 0, sides[1 - me / 2], 0, "both",
                                                 MPI_INFO_NULL, MPI_ERRORS_RETURN, &both),
                MPIX_ERR_PROC_FAILED);
  }
}

CASE(one_groups_revocation_fails_the_other) {
  MPI_Comm half;
  MPI_Comm both;
  CHECK_MPI(MPI_Comm_split(world, me / 2, me, &half));
  if (me != 3) tell(3);
  if (me == 3) {
    for (int rank = 0; rank < 3; ++rank) hear(rank);
    CHECK_MPI(MPIX_Comm_revoke(half));
    return;
  }
  CHECK_CLASS(MPI_Intercomm_create(half, 0, world, me < 2 ? 2 : 0, 1, &both), MPIX_ERR_REVOKED);
}

CASE(a_probed_message_cannot_be_cancelled) {
  if (me == 0) {
    MPI_Request request;
    MPI_Status status;
    int cancelled = 1;
    CHECK_MPI(MPI_Issend(&ranks, 1, MPI_INT, 1, 0, world, &request));
    hear(1);
    CHECK_MPI(MPI_Cancel(&request));
    tell(1);
    CHECK_MPI(MPI_Wait(&request, &status));
    MPI_Test_cancelled(&status, &cancelled);
    CHECK_EQ(cancelled, 0);
  } else if (me == 1) {
    MPI_Message message;
    int value = 0;
    CHECK_MPI(MPI_Mprobe(0, 0, world, &message, MPI_STATUS_IGNORE));
    tell(0);
    hear(0);
    CHECK_MPI(MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE));
    CHECK_EQ(value, ranks);
  }
}

// Runs `step` while the heap has room for small blocks only.
template <class Step>
void starve(Step step) {
  std::vector<void*> ballast;
  ballast.reserve(1 << 16);
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  rlimit usual{};
  getrlimit(RLIMIT_AS, &usual);
  const rlimit tight{pages * getpagesize() + (16 << 20), usual.rlim_max};
  CHECK_EQ(setrlimit(RLIMIT_AS, &tight), 0);
  while (void* block = malloc(64 << 10)) ballast.push_back(block);
  free(ballast.back());
  ballast.pop_back();
  step();
  for (void* block : ballast) free(block);
  setrlimit(RLIMIT_AS, &usual);
}

CASE(a_lack_of_memory_loses_no_message_and_strands_no_receiver) {
  constexpr int kMessages = 50;
  constexpr int kBytes = 16000;
  std::vector<std::uint8_t> data(kBytes);
  if (me == 0) {
    starve([] {
      tell(1);
      CHECK_CLASS(MPI_Ssend(&me, 1, MPI_INT, 2, 1, world), MPI_ERR_NO_MEM);
    });
    tell(2);
    for (int i = 0; i < kMessages; ++i) {
      CHECK_MPI(MPI_Recv(data.data(), kBytes, MPI_BYTE, 1, 0, world, MPI_STATUS_IGNORE));
      CHECK(data == pattern(kBytes, i));
    }
  } else if (me == 1) {
    hear(0);
    for (int i = 0; i < kMessages; ++i) {
      CHECK_MPI(MPI_Send(pattern(kBytes, i).data(), kBytes, MPI_BYTE, 0, 0, world));
    }
  } else if (me == 2) {
    int found = 1;
    hear(0);
    CHECK_MPI(MPI_Iprobe(0, 1, world, &found, MPI_STATUS_IGNORE));
    CHECK_EQ(found, 0);
  }
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
