// Messages across a network that the test cuts once every rank has printed "ready".
#include "messaging/support.hpp"

using namespace test;

namespace {

constexpr int kBytes = 4 << 20;

// Returns the error that ends the passing of numbered messages to and from `peer`, if any does.
int trade(int peer, const char* stop_file) {
  for (unsigned round = 0;; ++round) {
    auto data = pattern(round % 2 == 0 ? 64 : kBytes, round + me);
    const int bytes = static_cast<int>(data.size());
    const int stop = me < peer && stop_file != nullptr && access(stop_file, F_OK) == 0;
    MPI_Status status;
    const int code = MPI_Sendrecv_replace(data.data(), bytes, MPI_BYTE, peer, stop, peer,
                                          MPI_ANY_TAG, world, &status);
    if (code != MPI_SUCCESS) return code;
    CHECK(data == pattern(bytes, round + peer));
    if (round == 0) puts("ready");
    if (stop || status.MPI_TAG) return MPI_SUCCESS;
    usleep(5'000);
  }
}

// Two ranks. The test creates the file when the network is whole again.
CASE(a_cut_that_heals_is_ridden_out) {
  CHECK_MPI(trade(1 - me, option("healed", "").c_str()));
  int flag = 1;
  CHECK_MPI(MPIX_Comm_agree(world, &flag));
}

// Two ranks, neither a majority. The test creates the file well after the network is whole again.
CASE(a_cut_off_outlasts_the_cut) {
  auto data = pattern(kBytes, me);
  MPI_Request request;
  if (me == 0) {
    CHECK_MPI(MPI_Isend(data.data(), kBytes, MPI_BYTE, 1, 0, world, &request));
    puts("ready");
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_UNREACHABLE);
  } else {
    CHECK_MPI(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE));
    puts("ready");
    CHECK_CLASS(MPI_Probe(0, 1, world, MPI_STATUS_IGNORE), MPIX_ERR_UNREACHABLE);
  }
  puts("told");
  while (access(option("healed", "").c_str(), F_OK) != 0) usleep(10'000);
  CHECK_CLASS(MPI_Sendrecv_replace(data.data(), kBytes, MPI_BYTE, 1 - me, 2, 1 - me, 2, world,
                                   MPI_STATUS_IGNORE),
              MPIX_ERR_UNREACHABLE);
  CHECK(data == pattern(kBytes, me));
  if (me == 1) {
    CHECK_CLASS(MPI_Recv(data.data(), kBytes, MPI_BYTE, 0, 0, world, MPI_STATUS_IGNORE),
                MPIX_ERR_UNREACHABLE);
  }
}

// Three ranks, of which the last is cut off for good.
CASE(the_majority_goes_on_and_the_minority_is_told) {
  const int expected = me == 2 ? MPIX_ERR_UNREACHABLE : MPIX_ERR_PROC_FAILED;
  if (me == 1) {
    puts("ready");
    CHECK_CLASS(MPI_Probe(MPI_ANY_SOURCE, 0, world, MPI_STATUS_IGNORE), expected);
  } else {
    CHECK_CLASS(trade(2 - me, nullptr), expected);
  }
  MPI_Comm rest;
  if (me == 2) {
    CHECK_CLASS(MPIX_Comm_shrink(world, &rest), expected);
    CHECK_CLASS(MPI_Probe(MPI_ANY_SOURCE, 7, world, MPI_STATUS_IGNORE), expected);
    puts("told");
  } else {
    CHECK_MPI(MPIX_Comm_shrink(world, &rest));
    CHECK_EQ(size_of(rest), 2);
  }
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
