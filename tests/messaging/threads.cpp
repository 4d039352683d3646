// Messages and communicators under MPI_THREAD_MULTIPLE.
#include <atomic>
#include <thread>

#include "harness/sleepers.hpp"
#include "messaging/support.hpp"

using namespace test;

namespace {

constexpr int kThreads = 4;

template <class Work>
void in_threads(Work work) {
  std::jthread threads[kThreads];
  for (int thread = 0; thread < kThreads; ++thread) threads[thread] = std::jthread(work, thread);
}

CASE(threads_create_and_use_communicators_at_once) {
  MPI_Comm parents[kThreads];
  for (MPI_Comm& parent : parents) CHECK_MPI(MPI_Comm_dup(world, &parent));
  in_threads([&](int thread) {
    for (int round = 0; round < 30; ++round) {
      MPI_Comm comm;
      CHECK_MPI(MPI_Comm_dup(parents[thread], &comm));
      const int bytes = round % 3 == 0 ? 200'000 : 100;
      const int before = (me + ranks - 1) % ranks;
      auto data = pattern(bytes, me * kThreads + thread);
      CHECK_MPI(MPI_Sendrecv_replace(data.data(), bytes, MPI_BYTE, (me + 1) % ranks, 0, before, 0,
                                     comm, MPI_STATUS_IGNORE));
      CHECK(data == pattern(bytes, before * kThreads + thread));
      CHECK_MPI(MPI_Comm_free(&comm));
    }
    CHECK_MPI(MPI_Comm_free(&parents[thread]));
  });
}

CASE(each_probed_message_goes_to_one_thread) {
  constexpr int kEach = 200;
  std::atomic<int> sum = 0;
  in_threads([&](int thread) {
    for (int i = 0; i < kEach; ++i) {
      int value = thread * kEach + i;
      MPI_Message message;
      CHECK_MPI(MPI_Send(&value, 1, MPI_INT, (me + 1) % ranks, 0, world));
      CHECK_MPI(MPI_Mprobe(MPI_ANY_SOURCE, 0, world, &message, MPI_STATUS_IGNORE));
      CHECK_MPI(MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE));
      sum += value;
    }
  });
  CHECK_EQ(sum, kThreads * kEach * (kThreads * kEach - 1) / 2);
}

CASE(a_revocation_wakes_the_other_threads) {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(MPI_COMM_SELF, &comm));
  std::vector<std::future<void>> receivers;
  for (int thread = 1; thread < kThreads; ++thread) {
    receivers.push_back(start_sleeper([&] {
      CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, 0, 0, comm, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
    }));
  }
  CHECK_MPI(MPIX_Comm_revoke(comm));
  receivers.clear();
  CHECK_MPI(MPI_Comm_free(&comm));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
