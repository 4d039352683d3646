// Long transfers between machines, while ranks make no MPI call. Each rank has a machine.
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <thread>

#include "messaging/cues.hpp"

using namespace test;

namespace {

constexpr int kLong = 16 << 20;  // far more than may be in flight

void finish(MPI_Request& request) { CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE)); }

// Only that rank makes calls until its own part is done.
void finish_after(int first, MPI_Request& request, const std::string& cue) {
  if (me != first) await_file(cue);
  finish(request);
  touch(cue);
}

// From rank 0 to rank 1.
MPI_Request begin_message(std::vector<std::uint8_t>& data, MPI_Comm comm = world) {
  MPI_Request request = MPI_REQUEST_NULL;
  data = me == 0 ? pattern(kLong, 1) : std::vector<std::uint8_t>(kLong);
  if (me == 0) CHECK_MPI(MPI_Isend(data.data(), kLong, MPI_BYTE, 1, 0, comm, &request));
  if (me == 1)
    CHECK_MPI(MPI_Irecv(data.data(), kLong, MPI_BYTE, MPI_ANY_SOURCE, 0, comm, &request));
  return request;
}

CASE(a_message_needs_the_calls_of_only_one_end) {
  for (const int first : {0, 1}) {
    std::vector<std::uint8_t> data;
    MPI_Request request = begin_message(data);
    finish_after(first, request, "message" + std::to_string(first));
    if (me == 1) CHECK(data == pattern(kLong, 1));
  }
}

CASE(collectives_need_the_calls_of_only_one_rank) {
  MPI_Request request;
  std::vector<std::uint8_t> data = pattern(kLong, me);
  CHECK_MPI(MPI_Ibcast(data.data(), kLong, MPI_BYTE, 0, world, &request));
  finish_after(ranks - 1, request, "broadcast");
  CHECK(data == pattern(kLong, 0));
  std::vector<int> sums(kLong / 4, me + 1);
  CHECK_MPI(
      MPI_Iallreduce(MPI_IN_PLACE, sums.data(), kLong / 4, MPI_INT, MPI_SUM, world, &request));
  finish_after(0, request, "reduction");
  CHECK_EQ(std::ranges::count(sums, ranks * (ranks + 1) / 2), kLong / 4);
}

CASE(an_operator_of_the_programs_runs_only_in_its_calls) {
  MPI_Op add;
  const auto function = [](void* in, void* inout, int* count, MPI_Datatype*) {
    CHECK(gettid() == getpid());
    for (int i = 0; i < *count; ++i) static_cast<int*>(inout)[i] += static_cast<int*>(in)[i];
  };
  CHECK_MPI(MPI_Op_create(function, 1, &add));
  std::vector<int> sums(kLong / 4, 1);
  std::vector<std::uint8_t> data;
  MPI_Request reduction;
  CHECK_MPI(MPI_Iallreduce(MPI_IN_PLACE, sums.data(), kLong / 4, MPI_INT, add, world, &reduction));
  MPI_Request message = begin_message(data);  // its bytes follow the first step's
  finish_after(0, message, "operator");
  finish(reduction);
  CHECK_EQ(std::ranges::count(sums, ranks), kLong / 4);
  CHECK_MPI(MPI_Op_free(&add));
}

// The deputy and the program take turns at moments of every kind, and it meets input of all kinds.
CASE(calls_of_other_kinds_come_between) {
  long* cell = nullptr;
  MPI_Win window;
  CHECK_MPI(MPI_Win_allocate(8, 8, MPI_INFO_NULL, world, &cell, &window));
  std::minstd_rand random(me + 1);
  const int next = (me + 1) % ranks;
  const int last = (me + ranks - 1) % ranks;
  for (int round = 0; round < 12; ++round) {
    const std::vector<std::uint8_t> out = pattern(kLong / 4 + round, me + round);
    std::vector<std::uint8_t> in(out.size());
    const int bytes = static_cast<int>(out.size());
    int flag = 1;
    MPI_Request requests[3];
    CHECK_MPI(MPI_Irecv(in.data(), bytes, MPI_BYTE, last, 0, world, &requests[0]));
    CHECK_MPI(MPI_Isend(out.data(), bytes, MPI_BYTE, next, 0, world, &requests[1]));
    usleep(random() % 3000);
    CHECK_MPI(MPIX_Comm_iagree(world, &flag, &requests[2]));
    for (int done = 0; done == 0; usleep(random() % 3000)) {
      CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, window));
      CHECK_MPI(MPI_Put(&done, 1, MPI_INT, next, 0, 1, MPI_INT, window));
      CHECK_MPI(MPI_Win_unlock(next, window));
      CHECK_MPI(MPI_Testall(3, requests, &done, MPI_STATUSES_IGNORE));
    }
    CHECK(flag == 1 && in == pattern(bytes, last + round));
  }
  CHECK_MPI(MPI_Win_free(&window));
}

// Any thread may ask that at any level. Its call can be the first to find the deputy's work done.
CASE(another_thread_asks_whether_mpi_runs) {
  const std::jthread asker([](const std::stop_token& stop) {
    for (int flag = 0; !stop.stop_requested(); usleep(20)) CHECK_MPI(MPI_Initialized(&flag));
  });
  constexpr int kBytes = kLong / 32;
  for (int round = 0; round < 20; ++round) {
    std::vector<std::uint8_t> data = pattern(kBytes, me + round);
    MPI_Request request;
    CHECK_MPI(MPI_Ibcast(data.data(), kBytes, MPI_BYTE, 0, world, &request));
    usleep(round * 1000);
    finish(request);
    CHECK(data == pattern(kBytes, round));
  }
}

CASE(a_child_is_forked_meanwhile) {
  std::vector<std::uint8_t> data;
  MPI_Request request = begin_message(data);
  for (int i = 0; i < 3; ++i) {
    usleep(1000);
    int status = 1;
    if (fork() == 0) _exit(MPI_Finalize());
    CHECK(wait(&status) > 0 && status == 0);
  }
  finish(request);
  if (me == 1) CHECK(data == pattern(kLong, 1));
}

CASE(a_buffer_is_left_alone_after_a_call_has_failed) {
  std::vector<std::uint8_t> data;
  if (me == 0) await_file("failed");
  MPI_Request request = begin_message(data);
  if (me == 0) touch("sent");
  if (me == 1) {
    CHECK_CLASS(MPI_Send(nullptr, 0, MPI_BYTE, ranks, 0, world), MPI_ERR_RANK);
    touch("failed");
    await_file("sent");
    sleep_for(0.2);
    CHECK_EQ(std::ranges::count(data, 0), kLong);
  }
  finish(request);
}

CASE(the_thread_ends) {
  const auto threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  while (threads() > 1) usleep(1000);
}

// The test holds the deputy of rank `held` in mid-stream, strikes, and then gives the cue.
void strike_in_mid_stream(int expected) {
  const int held = static_cast<int>(number("held", 0));
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  announce_ready();
  std::vector<std::uint8_t> data(kLong);
  if (me == 0) data = pattern(kLong, 1);
  int code = expected;
  if (me == held) {
    MPI_Request request;
    CHECK_MPI(me == 0 ? MPI_Isend(data.data(), kLong, MPI_BYTE, 1, 0, comm, &request)
                      : MPI_Irecv(data.data(), kLong, MPI_BYTE, 0, 0, comm, &request));
    await_file("struck");
    code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else if (me < 2) {
    code = me == 0 ? MPI_Send(data.data(), kLong, MPI_BYTE, 1, 0, comm)
                   : MPI_Recv(data.data(), kLong, MPI_BYTE, 0, 0, comm, MPI_STATUS_IGNORE);
    printf("rank %d has returned\n", me);
  } else if (expected == MPIX_ERR_REVOKED) {
    await_file("revoke");
    CHECK_MPI(MPIX_Comm_revoke(comm));
  }
  if (me >= 2) return;
  CHECK_CLASS(code, expected);
  if (expected == MPI_SUCCESS) CHECK(data == pattern(kLong, 1));
  std::ranges::fill(data, 0);
  sleep_for(0.1);
  CHECK_EQ(std::ranges::count(data, 0), kLong);
}

// Rank `leaver` unmaps its buffer before the other begins, and leaves once the deputy has met that.
void leave_with_a_transfer_pending(int leaver, const std::string& way) {
  std::vector<std::uint8_t> data;
  MPI_Request request;
  if (me != leaver) {
    await_file("unmapped");
    request = begin_message(data);
    finish(request);
    CHECK(false);
  }
  void* buffer = mmap(nullptr, kLong, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (me == 0) CHECK_MPI(MPI_Isend(buffer, kLong, MPI_BYTE, 1, 0, world, &request));
  if (me == 1) CHECK_MPI(MPI_Irecv(buffer, kLong, MPI_BYTE, 0, 0, world, &request));
  munmap(buffer, kLong);
  touch("unmapped");
  await_file("halted");
  CHECK_MPI(MPI_Comm_rank(world, &me));
  if (way == "abort") MPI_Abort(world, 3);
  if (way == "wait") finish(request);
  exit(3);
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  const std::string fault = option("fault", "");
  if (const std::string way = option("way", ""); !way.empty()) {
    CHECK_MPI(MPI_Comm_set_errhandler(world, MPI_ERRORS_ARE_FATAL));
    leave_with_a_transfer_pending(static_cast<int>(number("leaver", 0)), way);
  } else if (fault.empty()) {
    run_case(argc, argv);
  } else {
    strike_in_mid_stream(fault == "revocation" ? MPIX_ERR_REVOKED
                         : fault == "pause"    ? MPI_SUCCESS
                                               : MPIX_ERR_PROC_FAILED);
  }
  return leave_job();
}
