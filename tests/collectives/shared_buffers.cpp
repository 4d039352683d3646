// Blocking collectives on communicators that have been busy enough to get a shared buffer.
#include <mpi-ext.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <string>

#include "collectives/cases.hpp"
#include "harness/sleepers.hpp"

using namespace test;

namespace {

MPI_Comm busy_comm() {
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &comm));
  for (int i = 0; i < 12; ++i) CHECK_MPI(MPI_Barrier(comm));
  return comm;
}

void check_sum(MPI_Comm comm, int count) {
  std::vector<Item> values(count);
  std::iota(values.begin(), values.end(), me);
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_UINT64_T, MPI_SUM, comm));
  for (int i = 0; i < count; ++i)
    CHECK_EQ(values[i], Item{1} * ranks * i + ranks * (ranks - 1) / 2);
}

void check_bcast(MPI_Comm comm, int count, int root, Item first) {
  std::vector<Item> expected(count);
  std::iota(expected.begin(), expected.end(), first);
  std::vector<Item> values = me == root ? expected : std::vector<Item>(count);
  CHECK_MPI(MPI_Bcast(values.data(), count, MPI_UINT64_T, root, comm));
  CHECK(values == expected);
}

// What the machine's ranks and engine share.
std::int64_t shared_bytes(MPI_Comm comm = MPI_COMM_WORLD) {
  CHECK_MPI(MPI_Barrier(comm));
  struct stat file {};
  CHECK(fstat(atoi(getenv("TIDELOCK_ARENA_FD")), &file) == 0);
  CHECK_MPI(MPI_Barrier(comm));
  return file.st_blocks * 512;
}

// A sum whose rounding depends on its order is the same with a shared buffer, before it, and as a
// request.
CASE(same_bits) {
  MPI_Comm busy = busy_comm();
  std::mt19937_64 random(me);
  for (const int count : {1, 7, 100, 256, 3000, 50000, 600000}) {
    std::vector<double> values(count);
    for (double& value : values) {
      value = std::ldexp(static_cast<double>(random()), static_cast<int>(random() % 20));
    }
    const auto sum = [&](Form form, MPI_Comm comm) {
      std::vector<double> sums(count);
      CHECK_MPI(IN_FORM(form, Allreduce, Iallreduce, values.data(), sums.data(), count, MPI_DOUBLE,
                        MPI_SUM, comm));
      return sums;
    };
    MPI_Comm fresh;
    MPI_Comm_dup(MPI_COMM_WORLD, &fresh);
    const std::vector<double> expected = sum(Form::kBlocking, fresh);
    MPI_Comm_free(&fresh);
    for (const Form form : {Form::kBlocking, Form::kNonblocking, Form::kPersistent}) {
      CHECK(sum(form, busy) == expected);
    }
  }
}

// Roots run ahead of a slow reader, and pieces of every size meet the end of the stream.
CASE(long_stream) {
  MPI_Comm comm = busy_comm();
  std::mt19937 random(1);
  for (int i = 0; i < 3000; ++i) {
    if (i % 500 == 0 && me == ranks - 1) usleep(20000);
    const int count = static_cast<int>(random() % (i % 20 == 0 ? 100000 : 10));
    check_bcast(comm, count, i / 400 % ranks, i);
  }
}

// A rank that had to sleep is woken, and does not wait for its half-second timeout.
CASE(sleepers) {
  MPI_Comm comm = busy_comm();
  const double start = MPI_Wtime();
  for (int i = 0; i < 40; ++i) {
    let_others_fall_asleep(i % ranks);
    i % 2 == 0 ? check_sum(comm, 1) : check_bcast(comm, 1, i % ranks, i);
  }
  CHECK(MPI_Wtime() - start < 8);
}

// The calls go on until the last stop is over.
CASE(stopped_member) {
  MPI_Comm comm = busy_comm();
  int pid = getpid();
  CHECK_MPI(MPI_Bcast(&pid, 1, MPI_INT, 1, comm));
  if (me == 0 && fork() == 0) {
    for (int i = 0; i < 10; ++i) {
      stop_process(pid);
      usleep(20000);
      kill(pid, SIGCONT);
      usleep(2000);
    }
    _exit(0);
  }
  int status = 0;
  for (int i = 0, over = 0; over == 0; ++i) {
    check_sum(comm, i % 3 == 0 ? 40000 : 2);
    check_bcast(comm, i % 5 == 0 ? 100000 : 1, i % ranks, i);
    if (i < 299) continue;
    if (me == 0) over = waitpid(-1, &status, WNOHANG);
    CHECK_MPI(MPI_Bcast(&over, 1, MPI_INT, 0, comm));
    CHECK(over >= 0 && status == 0);
  }
}

// Each call meets the death in a shared buffer of its own. Whatever the dead rank had finished
// stands.
CASE(dead_member) {
  const int victim = ranks - 1;
  const std::array comms{busy_comm(), busy_comm(), busy_comm(), busy_comm(), busy_comm()};
  if (me == victim) {
    check_bcast(comms[0], 1000, victim, 5);
    raise(SIGKILL);
  }
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
              MPIX_ERR_PROC_FAILED);
  check_bcast(comms[0], 1000, victim, 5);
  std::vector<Item> values(200000);
  CHECK_CLASS(MPI_Barrier(comms[1]), MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPI_Allreduce(MPI_IN_PLACE, values.data(), 200000, MPI_UINT64_T, MPI_SUM, comms[2]),
              MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPI_Bcast(values.data(), 1, MPI_UINT64_T, victim, comms[3]), MPIX_ERR_PROC_FAILED);
  // The root's stream fills up behind the dead reader.
  const int code = MPI_Bcast(values.data(), 200000, MPI_UINT64_T, victim - 1, comms[4]);
  if (me == victim - 1) CHECK_CLASS(code, MPIX_ERR_PROC_FAILED);
  MPI_Comm rest;
  CHECK_MPI(MPIX_Comm_shrink(comms[1], &rest));
  --ranks;
  for (int i = 0; i < 20; ++i) check_sum(rest, 1 + i * 1000);
}

CASE(revoked) {
  for (const int count : {1, 100000}) {
    MPI_Comm comm = busy_comm();
    CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD));
    std::vector<Item> values(count);
    let_others_fall_asleep(1);
    if (me == 1) CHECK_MPI(MPIX_Comm_revoke(comm));
    CHECK_CLASS(
        count == 1 ? MPI_Bcast(values.data(), count, MPI_UINT64_T, 1, comm)
                   : MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_UINT64_T, MPI_SUM, comm),
        MPIX_ERR_REVOKED);
    MPI_Comm_free(&comm);
  }
}

// On one machine, even sizes that take different numbers of pieces leave the communicator usable.
CASE(disagreement) {
  MPI_Comm comm = busy_comm();
  std::vector<Item> values(100000);
  for (const int odd : {1, 3, 100000}) {
    const int count = me == 2 ? odd : 2;
    CHECK(MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_UINT64_T, MPI_SUM, comm) !=
          MPI_SUCCESS);
    const int code = MPI_Bcast(values.data(), count, MPI_UINT64_T, 2, comm);
    CHECK_CLASS(code, me == 2 ? MPI_SUCCESS : odd > 2 ? MPI_ERR_TRUNCATE : MPI_ERR_COUNT);
    check_sum(comm, 5000);
    check_bcast(comm, 5000, 0, odd);
  }
}

// Rank 1 skips a step, or takes one more. Nothing later may succeed with another call's data.
CASE(steps_that_slip) {
  constexpr int kPart = (4 << 20) / sizeof(Item);
  for (const auto& [usual, odd] : {std::pair(1, 0), {kPart, 2 * kPart}, {2 * kPart, kPart}}) {
    MPI_Comm comm = busy_comm();
    CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD));  // or the slip fails a rank that is still in busy_comm
    const std::vector<Item> values(2 * kPart, 1);
    std::vector<Item> sums(values.size());
    const int count = me == 1 ? odd : usual;
    const int code = MPI_Allreduce(values.data(), sums.data(), count, MPI_UINT64_T, MPI_SUM, comm);
    CHECK(code != MPI_SUCCESS || count == 0);
    CHECK(MPI_Allreduce(values.data(), sums.data(), usual, MPI_UINT64_T, MPI_SUM, comm) !=
          MPI_SUCCESS);
    CHECK_MPI(MPI_Comm_free(&comm));
  }
  check_sum(busy_comm(), 5000);
}

// More communicators than may have a shared buffer, of which one rank holds more than the others.
CASE(many_communicators) {
  check_sum(busy_comm(), 1);
  for (int i = 0; i < 12; ++i) check_sum(MPI_COMM_WORLD, 1);
  MPI_Comm pair;
  MPI_Comm_split(MPI_COMM_WORLD, me == 1 || me == 2, 0, &pair);
  for (int i = 0; i < 12; ++i) CHECK_MPI(MPI_Barrier(pair));
  if (me != 1 && me != 2) MPI_Comm_free(&pair);

  const std::int64_t before = shared_bytes();
  std::vector<MPI_Comm> comms(100);
  for (MPI_Comm& comm : comms) comm = busy_comm();
  for (MPI_Comm comm : comms) check_sum(comm, 16000);
  const std::int64_t most = shared_bytes();
  CHECK(most - before > std::int64_t{50} * ranks * 128000);
  CHECK(most - before < std::int64_t{80} * ranks * 160000);
  for (MPI_Comm& comm : comms) MPI_Comm_free(&comm);
  CHECK_MSG(shared_bytes() - before < (most - before) / 8, "boards were left behind");
}

// It dies with shared buffers that all the others have left.
CASE(dead_last_member) {
  const int victim = ranks - 1;
  const std::int64_t before = shared_bytes();
  std::vector<MPI_Comm> comms(40);
  for (MPI_Comm& comm : comms) comm = busy_comm();
  for (MPI_Comm comm : comms) check_sum(comm, 16000);
  for (MPI_Comm& comm : comms) {
    if (me != victim) MPI_Comm_free(&comm);
  }
  const std::int64_t most = shared_bytes();
  int flag = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);  // so that the death finds nobody in a barrier
  if (me == victim) raise(SIGKILL);
  MPI_Comm rest;
  MPI_Comm busy;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  CHECK_MPI(MPI_Comm_dup(rest, &busy));
  for (int i = 0; i < 12; ++i) CHECK_MPI(MPI_Barrier(busy));
  MPI_Comm_free(&busy);
  CHECK_MSG(shared_bytes(rest) - before < (most - before) / 4, "boards were left behind");
}

// One rank can map neither a shared buffer nor its neighbours' send pools.
CASE(no_addresses) {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit tight{pages * getpagesize() + (16 << 20), RLIM_INFINITY};
  if (me == 1) CHECK(setrlimit(RLIMIT_AS, &tight) == 0);
  MPI_Comm comm = busy_comm();
  for (const int count : {1, 100, 50000}) {
    check_sum(comm, count);
    for (int root = 0; root < ranks; ++root) check_bcast(comm, count, root, count);
  }
}

// Every pair of ranks trades messages, and a pair costs a page or two, not its messages' size.
CASE(every_pair) {
  constexpr int kCount = 2000;
  std::vector<Item> out(kCount, me);
  std::vector<Item> in(kCount);
  for (int step = 1; step < ranks; ++step) {
    const int from = (me + ranks - step) % ranks;
    CHECK_MPI(MPI_Sendrecv(out.data(), kCount, MPI_UINT64_T, (me + step) % ranks, 0, in.data(),
                           kCount, MPI_UINT64_T, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    CHECK(in == std::vector<Item>(kCount, from));
    check_sum(MPI_COMM_WORLD, 1);
  }
  const std::int64_t each = shared_bytes() / ranks;
  CHECK_MSG(each < 200000 + std::int64_t{2} * getpagesize() * ranks, "%ld bytes a rank", each);
  check_sum(MPI_COMM_WORLD, 100000);
  check_bcast(MPI_COMM_WORLD, 100000, ranks - 1, 0);
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
