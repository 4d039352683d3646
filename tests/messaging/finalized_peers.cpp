// Waits for a rank that has had an error and called MPI_Finalize.
#include <functional>
#include <thread>

#include "messaging/support.hpp"

using namespace test;

namespace {

constexpr int kFinalizedPeer = 0;  // the root of every tree
constexpr int kLong = 8 << 20;

void have_an_error() { CHECK_CLASS(MPI_Send(nullptr, 0, MPI_INT, ranks, 0, world), MPI_ERR_RANK); }

MPI_Request receive_from(int rank, MPI_Comm comm) {
  MPI_Request request;
  CHECK_MPI(MPI_Irecv(nullptr, 0, MPI_INT, rank, 0, comm, &request));
  return request;
}

// Each call is made by a pair of its own, on a communicator of theirs and the finalized peer's.
CASE(every_wait_ends) {
  MPI_Comm comm = MPI_COMM_NULL, made;
  MPI_Win win;
  MPI_Request request;
  MPI_Status statuses[2];
  int value = 1;
  const std::vector<std::function<void()>> calls{
      [&] {
        CHECK_CLASS(rank_in(comm) == 1 ? MPI_Recv(&value, 1, MPI_INT, 0, 0, comm, statuses)
                                       : MPI_Ssend(&value, 1, MPI_INT, 0, 0, comm),
                    MPI_ERR_OTHER);
      },
      [&] {
        if (rank_in(comm) == 1) {
          CHECK_CLASS(MPI_Probe(0, 0, comm, statuses), MPI_ERR_OTHER);
        } else {
          CHECK_CLASS(MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, comm, statuses),
                      MPI_ERR_OTHER);
        }
      },
      [&] {
        MPI_Request both[] = {receive_from(rank_in(comm), comm), receive_from(0, comm)};
        CHECK_CLASS(MPI_Waitall(2, both, statuses), MPI_ERR_IN_STATUS);
        CHECK_EQ(statuses[0].MPI_ERROR, MPI_ERR_PENDING);
        CHECK_CLASS(statuses[1].MPI_ERROR, MPI_ERR_OTHER);
      },
      [&] { CHECK_CLASS(MPI_Win_fence(0, win), MPI_ERR_OTHER); },
      [&] { CHECK_MPI(MPI_Win_free(&win)); },
      [&] {
        CHECK_MPI(MPI_Ibarrier(comm, &request));
        CHECK_CLASS(MPI_Wait(&request, statuses), MPI_ERR_OTHER);
      },
      [&] { CHECK_CLASS(MPI_Comm_dup(comm, &made), MPI_ERR_OTHER); },
      [&] { CHECK_CLASS(MPIX_Comm_replace(comm, comm, &made), MPI_ERR_OTHER); },
      [&] {
        CHECK_CLASS(MPIX_Comm_agree(comm, &value), MPI_ERR_OTHER);
        CHECK_MPI(MPIX_Comm_shrink(comm, &made));
        CHECK_EQ(size_of(made), 2);
        CHECK_MPI(MPI_Barrier(made));
      }};
  CHECK_EQ(ranks, 2 * std::ssize(calls) + 1);
  const int mine = (me - 1) / 2;
  for (int pair = 0; pair < std::ssize(calls); ++pair) {
    CHECK_MPI(
        MPI_Comm_split(world, me == kFinalizedPeer || pair == mine ? 0 : MPI_UNDEFINED, 0, &made));
    if (made == MPI_COMM_NULL) continue;
    comm = made;
    CHECK_MPI(MPI_Win_create(nullptr, 0, 1, MPI_INFO_NULL, comm, &win));
    CHECK_MPI(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
  }
  me == kFinalizedPeer ? have_an_error() : calls[mine]();
}

// Five ranks. Rank 1 learns when inquiries have had their time, and only then ends the other waits.
CASE(waits_that_can_end_are_left_alone) {
  std::vector<std::uint8_t> data(kLong);
  MPI_Status status;
  int index = 0;
  if (me == kFinalizedPeer) {
    CHECK_MPI(MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0));
    CHECK_MPI(MPI_Bsend(pattern(kLong, 1).data(), kLong, MPI_BYTE, 2, 1, world));
    have_an_error();
  } else if (me == 1) {
    for (int round = 0; round < 2; ++round) {
      CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, kFinalizedPeer, 0, world, &status), MPI_ERR_OTHER);
    }
    for (const int rank : {2, 3, 4}) CHECK_MPI(MPI_Send(nullptr, 0, MPI_INT, rank, 0, world));
  } else if (me == 2) {
    MPI_Request both[] = {receive_from(kFinalizedPeer, world), receive_from(1, world)};
    CHECK_MPI(MPI_Waitany(2, both, &index, &status));
    CHECK_EQ(index, 1);
    CHECK_MPI(MPI_Cancel(&both[0]));
    CHECK_MPI(MPI_Wait(&both[0], &status));
    CHECK_MPI(MPI_Recv(data.data(), kLong, MPI_BYTE, kFinalizedPeer, 1, world, &status));
    CHECK(data == pattern(kLong, 1));
  } else if (me == 3) {
    CHECK_MPI(MPI_Recv(nullptr, 0, MPI_INT, MPI_ANY_SOURCE, 0, world, &status));
  } else {
    MPI_Request request = receive_from(kFinalizedPeer, world);
    std::thread waiter([request]() mutable { CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE)); });
    CHECK_MPI(MPI_Recv(nullptr, 0, MPI_INT, 1, 0, world, &status));
    CHECK_MPI(MPI_Cancel(&request));
    waiter.join();
  }
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
