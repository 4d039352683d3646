// Messages and recovery when ranks die. Runs one case at a time, on four ranks unless it says so.
#include <sys/time.h>

#include <algorithm>
#include <random>

#include "messaging/support.hpp"

using namespace test;

namespace {

constexpr int kVictim = 3;
constexpr int kHuge = 32 << 20;  // far more than may be in flight

// Half of kHuge bytes, with a gap, so that they are streamed within a machine too.
MPI_Datatype gappy() {
  MPI_Datatype type;
  MPI_Type_vector(2, kHuge / 4, kHuge / 2, MPI_BYTE, &type);
  MPI_Type_commit(&type);
  return type;
}

// The victim dies once every other rank has called this.
void lose_victim() {
  if (me != kVictim) return tell(kVictim);
  for (int rank = 0; rank < kVictim; ++rank) hear(rank);
  raise(SIGKILL);
}

std::vector<int> failed_in(MPI_Comm comm) {
  MPI_Group group;
  CHECK_MPI(MPIX_Comm_get_failed(comm, &group));
  return world_ranks(group);
}

CASE(calls_on_a_dead_peer_fail) {
  int value = 7;
  MPI_Request pending[2];
  if (me == kVictim) CHECK_MPI(MPI_Send(&value, 1, MPI_INT, 0, 1, world));
  if (me == 0) CHECK_MPI(MPI_Probe(kVictim, 1, world, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_Irecv(&value, 1, MPI_INT, kVictim, 5, world, &pending[0]));
  CHECK_MPI(MPI_Issend(&me, 1, MPI_INT, kVictim, 6, world, &pending[1]));
  lose_victim();
  for (MPI_Request& request : pending) {
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
    CHECK(request == MPI_REQUEST_NULL);
  }
  CHECK(failed_in(world) == std::vector{kVictim});
  CHECK_CLASS(MPI_Send(&value, 1, MPI_INT, kVictim, 0, world), MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPI_Probe(kVictim, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  CHECK_MPI(MPI_Isend(&value, 1, MPI_INT, kVictim, 0, world, &pending[0]));
  CHECK_CLASS(MPI_Wait(&pending[0], MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  if (me == 0) {
    value = 0;
    CHECK_MPI(MPI_Recv(&value, 1, MPI_INT, kVictim, 1, world, MPI_STATUS_IGNORE));
    CHECK_EQ(value, 7);
  }
  CHECK_MPI(MPI_Sendrecv(&me, 1, MPI_INT, (me + 1) % 3, 2, &value, 1, MPI_INT, (me + 2) % 3, 2,
                         world, MPI_STATUS_IGNORE));
  CHECK_EQ(value, (me + 2) % 3);
  MPI_Comm copy;
  CHECK_CLASS(MPI_Comm_dup(world, &copy), MPIX_ERR_PROC_FAILED);
  CHECK(copy == MPI_COMM_NULL);
}

// The victim dies as soon as it has moved the first bytes of a message, in the given direction.
void a_death_ends_a_stream(bool to_victim) {
  std::vector<std::uint8_t> data(kHuge, 0);
  MPI_Request request;
  if (me != 0 && me != kVictim) return;
  const int peer = kVictim - me;
  if ((me == 0) == to_victim) {
    CHECK_MPI(MPI_Isend(data.data(), 1, gappy(), peer, 0, world, &request));
    if (me == kVictim) hear(peer);  // comes after the acceptance, so the stream has begun
  } else {
    CHECK_MPI(MPI_Probe(peer, 0, world, MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Irecv(data.data(), 1, gappy(), peer, 0, world, &request));
    if (me == 0) tell(peer);
  }
  if (me == kVictim) raise(SIGKILL);
  CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
}

CASE(the_receiver_of_a_stream_dies) { a_death_ends_a_stream(true); }
CASE(the_sender_of_a_stream_dies) { a_death_ends_a_stream(false); }

CASE(wildcards_wait_for_an_acknowledgment) {
  int value = 0;
  MPI_Request request;
  MPI_Status status;
  if (me == 0) CHECK_MPI(MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 1, world, &request));
  lose_victim();
  if (me == 1) {
    hear(0);
    CHECK_MPI(MPI_Send(&me, 1, MPI_INT, 0, 1, world));
  }
  if (me != 0) return;
  int count = 1;
  CHECK_CLASS(MPI_Wait(&request, &status), MPIX_ERR_PROC_FAILED_PENDING);
  CHECK_CLASS(MPI_Test(&request, &count, &status), MPIX_ERR_PROC_FAILED_PENDING);
  CHECK(request != MPI_REQUEST_NULL && count == 0);
  CHECK_CLASS(MPI_Recv(&count, 1, MPI_INT, MPI_ANY_SOURCE, 2, world, &status),
              MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPI_Probe(MPI_ANY_SOURCE, 2, world, &status), MPIX_ERR_PROC_FAILED);
  CHECK_MPI(MPIX_Comm_ack_failed(world, ranks, &count));
  CHECK_EQ(count, 1);
  tell(1);
  CHECK_MPI(MPI_Wait(&request, &status));
  CHECK(value == 1 && status.MPI_SOURCE == 1);
}

CASE(waitall_returns_at_the_first_failure) {
  int values[2] = {};
  MPI_Request requests[2];
  MPI_Status statuses[2];
  if (me == 0) {
    CHECK_MPI(MPI_Irecv(&values[0], 1, MPI_INT, 1, 0, world, &requests[0]));
    CHECK_MPI(MPI_Irecv(&values[1], 1, MPI_INT, kVictim, 0, world, &requests[1]));
  }
  lose_victim();
  if (me == 0) {
    CHECK_CLASS(MPI_Waitall(2, requests, statuses), MPI_ERR_IN_STATUS);
    CHECK_EQ(statuses[0].MPI_ERROR, MPI_ERR_PENDING);
    CHECK_EQ(statuses[1].MPI_ERROR, MPIX_ERR_PROC_FAILED);
    tell(1);
    CHECK_MPI(MPI_Waitall(2, requests, statuses));
    CHECK_EQ(values[0], 1);
  } else if (me == 1) {
    hear(0);
    CHECK_MPI(MPI_Send(&me, 1, MPI_INT, 0, 0, world));
  }
}

// Rank 0 dies straight after it revokes.
CASE(a_revocation_outlives_its_rank) {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  if (me == 0) {
    for (int rank = 1; rank < ranks; ++rank) hear(rank);
    CHECK_MPI(MPIX_Comm_revoke(comm));
    raise(SIGKILL);
  }
  tell(0);
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, me % 3 + 1, 0, comm, MPI_STATUS_IGNORE),
              MPIX_ERR_REVOKED);
  int flag = 0;
  MPI_Comm other;
  CHECK_MPI(MPIX_Comm_is_revoked(comm, &flag));
  CHECK(flag);
  CHECK_CLASS(MPI_Send(&flag, 1, MPI_INT, 1, 0, comm), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_Send(&flag, 1, MPI_INT, MPI_PROC_NULL, 0, comm), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_Comm_split(comm, 0, 0, &other), MPIX_ERR_REVOKED);
  CHECK_MPI(MPIX_Comm_shrink(comm, &other));
  CHECK((members_of(other) == std::vector{1, 2, 3}));
  CHECK_MPI(MPI_Barrier(other));
}

CASE(calls_that_keep_failing_still_hear_of_a_revocation) {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  lose_victim();
  const auto receive = [&] {
    return MPI_Recv(nullptr, 0, MPI_INT, kVictim, 0, comm, MPI_STATUS_IGNORE);
  };
  CHECK_CLASS(receive(), MPIX_ERR_PROC_FAILED);
  if (me == 0) {
    hear(1);
    hear(2);
    CHECK_MPI(MPIX_Comm_revoke(comm));
  } else {
    tell(0);
  }
  while (receive() == MPIX_ERR_PROC_FAILED) usleep(100);
  CHECK_CLASS(receive(), MPIX_ERR_REVOKED);
}

// Rank 1's bytes are on their way when rank 0's receive fails.
CASE(a_failed_receive_leaves_its_buffer_alone) {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  std::vector<std::uint8_t> data(kHuge, me);
  if (me == 1) {
    CHECK_CLASS(MPI_Send(data.data(), 1, gappy(), 0, 0, comm), MPIX_ERR_REVOKED);
    tell(0);
  } else if (me == 0) {
    MPI_Request request;
    CHECK_MPI(MPI_Probe(1, 0, comm, MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Irecv(data.data(), kHuge, MPI_BYTE, 1, 0, comm, &request));
    CHECK_MPI(MPIX_Comm_revoke(comm));
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
    std::ranges::fill(data, 9);
    hear(1);
    CHECK_EQ(std::ranges::count(data, 9), kHuge);
  }
}

// Rank 0 has not heard of the revocation when it takes a message whose buffer has been reused.
CASE(a_failed_send_gives_no_later_bytes_away) {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  std::vector<std::uint8_t> data(kHuge, 1);
  MPI_Request request;
  int pid = getpid();
  if (me == 1) {
    CHECK_MPI(MPI_Isend(data.data(), kHuge, MPI_BYTE, 0, 0, comm, &request));
    CHECK_MPI(MPI_Recv(&pid, 1, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE));
    CHECK_MPI(MPIX_Comm_revoke(comm));
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
    std::ranges::fill(data, 9);
    kill(pid, SIGUSR1);
    hear(0);
  } else if (me == 0) {
    static volatile sig_atomic_t reused = 0;
    signal(SIGUSR1, [](int) { reused = 1; });
    CHECK_MPI(MPI_Probe(1, 0, comm, MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Send(&pid, 1, MPI_INT, 1, 0, world));
    while (reused == 0) usleep(1000);
    CHECK_CLASS(MPI_Recv(data.data(), kHuge, MPI_BYTE, 1, 0, comm, MPI_STATUS_IGNORE),
                MPIX_ERR_REVOKED);
    CHECK_EQ(std::ranges::count(data, 9), 0);
    tell(1);
  }
}

CASE(agreement_reports_a_death_until_all_acknowledge) {
  lose_victim();
  for (const int acknowledging : {0, 2, 3}) {
    int flag = ~(1 << me);
    int count = 0;
    MPI_Request request;
    if (me < acknowledging) CHECK_MPI(MPIX_Comm_ack_failed(world, 1, &count));
    CHECK_MPI(MPIX_Comm_iagree(world, &flag, &request));
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE),
                acknowledging == 3 ? MPI_SUCCESS : MPIX_ERR_PROC_FAILED);
    CHECK_EQ(flag, ~0b111);
    CHECK(failed_in(world) == std::vector{kVictim});
  }
}

// Any number of ranks. Two in three die at random moments, the roots of the tree among them, while
// all agree, split and shrink. Survivors print a digest of everything that they were told.
CASE(recovery_survives_deaths_midway) {
  std::mt19937 random(static_cast<int>(number("seed", 1)) * 10'000 + me);
  MPI_Comm comm;
  CHECK_MPI(MPIX_Comm_shrink(world, &comm));
  if (me % 3 != 2) {
    signal(SIGALRM, [](int) { raise(SIGKILL); });
    const itimerval fuse{{}, {0, 1 + static_cast<long>(random() % 150'000)}};
    setitimer(ITIMER_REAL, &fuse, nullptr);
  }
  std::uint64_t digest = 0;
  const auto note = [&](int value) { digest = digest * 1'000'003 + value; };
  while (size_of(comm) > ranks / 3) {
    int flag = static_cast<int>(~(1U << random() % 31));
    const int mine = flag;
    note(MPIX_Comm_agree(comm, &flag));
    CHECK_EQ(flag & mine, flag);
    note(flag);
    MPI_Comm next;
    note(MPI_Comm_split(comm, me % 2, 0, &next));
    if (next != MPI_COMM_NULL) CHECK_MPI(MPI_Comm_free(&next));
    CHECK_MPI(MPIX_Comm_shrink(comm, &next));
    CHECK_MPI(MPI_Comm_free(&comm));
    comm = next;
    for (const int member : members_of(comm)) note(member);
  }
  printf("digest %lx\n", digest);
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
