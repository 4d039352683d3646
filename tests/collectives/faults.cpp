// Collectives while ranks die, stall or revoke. Each case checks itself, and a hang is a
// failure.
#include <malloc.h>
#include <mpi-ext.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>

#include <string>

#include "collectives/cases.hpp"
#include "harness/sleepers.hpp"

using namespace test;

namespace {

int failed_members(MPI_Comm comm) {
  MPI_Group failed;
  int count = 0;
  CHECK_MPI(MPIX_Comm_get_failed(comm, &failed));
  MPI_Group_size(failed, &count);
  MPI_Group_free(&failed);
  return count;
}

void die_in(int microseconds) {
  signal(SIGALRM, [](int) { raise(SIGKILL); });
  const itimerval timer{{}, {0, microseconds + 1}};
  setitimer(ITIMER_REAL, &timer, nullptr);
}

// Ranks die at random instants of random collectives, one after another. Nobody revokes: a rank
// that gets an error goes straight on to shrink, and leaves the others behind.
CASE(random_deaths) {
  std::mt19937_64 random(static_cast<int>(number("seed", 1)));
  MPI_Comm comm = MPI_COMM_WORLD;
  for (int members = ranks; members > ranks - 4; --members) {
    int place = 0;
    MPI_Comm_rank(comm, &place);
    const int delay = static_cast<int>(random() % 20000);
    if (place == static_cast<int>(random() % members)) die_in(delay);
    std::mt19937_64 calls(random());
    int code = MPI_SUCCESS;
    while (code == MPI_SUCCESS) {
      Case call(comm, 0, calls(), 10000);
      code = call.run(calls() % Case::kNames.size());
    }
    CHECK_CLASS(code, MPIX_ERR_PROC_FAILED);
    CHECK_EQ(failed_members(comm), 1);
    CHECK_MPI(MPIX_Comm_shrink(comm, &comm));
  }
  for (std::size_t i = 0; i < Case::kNames.size(); ++i) {
    CHECK_MPI(Case(comm, 0, random(), 10000).run(i));
  }
}

// The only rank that would miss the dead one directly never makes the call.
CASE(absent_neighbour) {
  if (me == 1) raise(SIGKILL);
  if (me == 0) {
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
    return;
  }
  CHECK_CLASS(IN_FORM(static_cast<Form>(number("form", 0)), Barrier, Ibarrier, MPI_COMM_WORLD),
              MPIX_ERR_PROC_FAILED);
}

// A rank that dies after its part is done spoils nothing, even for ranks that know of its death.
CASE(death_afterwards) {
  const int victim = ranks - 1;
  int value = me == victim ? 42 : 0;
  while (me != victim && failed_members(MPI_COMM_WORLD) == 0) usleep(1000);
  CHECK_MPI(MPI_Bcast(&value, 1, MPI_INT, victim, MPI_COMM_WORLD));
  if (me == victim) raise(SIGKILL);
  CHECK_EQ(value, 42);
  MPI_Comm survivors;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors));
  CHECK_CLASS(MPI_Barrier(MPI_COMM_WORLD), MPIX_ERR_PROC_FAILED);

  for (int members = ranks - 1; members > 1; --members) {
    CHECK_MPI(MPI_Barrier(survivors));
    if (me == members - 1) raise(SIGKILL);
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, members - 1, 0, survivors, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
    CHECK_MPI(MPIX_Comm_shrink(survivors, &survivors));
  }
}

CASE(revoked) {
  for (const Form form : {Form::kBlocking, Form::kNonblocking, Form::kPersistent}) {
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Barrier(MPI_COMM_WORLD);
    std::vector<int> values(100000);
    let_others_fall_asleep(1);
    if (me == 1) CHECK_MPI(MPIX_Comm_revoke(comm));
    CHECK_CLASS(IN_FORM(form, Allreduce, Iallreduce, MPI_IN_PLACE, values.data(), 100000, MPI_INT,
                        MPI_SUM, comm),
                MPIX_ERR_REVOKED);
    CHECK_CLASS(MPI_Bcast(values.data(), 1, MPI_INT, me, comm), MPIX_ERR_REVOKED);
    MPI_Comm_free(&comm);
  }
  CHECK_MPI(Case(MPI_COMM_WORLD, 0, 1, 1000).run(2));
}

// A program that ignores the errors gains no memory, and never gets a result again.
CASE(stubborn) {
  if (me == 1) raise(SIGKILL);
  std::vector<int> values(1000);
  std::size_t used = 0;
  for (int i = 0; i < 20000; ++i) {
    if (i == 1000) used = mallinfo2().uordblks;
    CHECK_CLASS(MPI_Allreduce(MPI_IN_PLACE, values.data(), 1000, MPI_INT, MPI_SUM, MPI_COMM_WORLD),
                MPIX_ERR_PROC_FAILED);
    CHECK_CLASS(MPI_Bcast(values.data(), 1000, MPI_INT, i % ranks, MPI_COMM_WORLD),
                MPIX_ERR_PROC_FAILED);
  }
  CHECK(mallinfo2().uordblks < used + 100000);
}

// Rank 1 cannot get its working memory, and nobody waits for it.
CASE(short_of_memory) {
  constexpr int kEach = 1 << 20;
  std::vector<int> values(static_cast<std::size_t>(ranks) * kEach);
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  const rlimit tight{values.size() * sizeof(int) * 3 / 2, limit.rlim_max};
  if (me == 1) setrlimit(RLIMIT_DATA, &tight);
  CHECK_CLASS(MPI_Reduce_scatter_block(MPI_IN_PLACE, values.data(), kEach, MPI_INT, MPI_SUM,
                                       MPI_COMM_WORLD),
              me == 1 ? MPI_ERR_NO_MEM : MPI_ERR_OTHER);
  setrlimit(RLIMIT_DATA, &limit);
  MPI_Comm fresh;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &fresh));
  CHECK_MPI(Case(fresh, 0, 1, 1000).run(2));
}

// Runs collectives while the test cuts the network. Stops at the first error, or once it has done
// `rounds=` and the file `healed=` exists. Prints how each rank ended.
CASE(until_error) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) puts("running");
  int code = MPI_SUCCESS;
  for (int i = 0, over = 0; over == 0 && code == MPI_SUCCESS; ++i) {
    code = Case(MPI_COMM_WORLD, 0, i, 1000).run(i % Case::kNames.size());
    usleep(10000);
    if (code != MPI_SUCCESS || i + 1 < number("rounds", 0)) continue;
    over = std::filesystem::exists(option("healed", ""));
    code = MPI_Bcast(&over, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  printf("rank %d ended with class %d\n", me, error_class_of(code));
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  MPI_Comm ready;
  MPI_Comm_dup(MPI_COMM_WORLD, &ready);
  CHECK_MPI(MPI_Barrier(ready));
  run_case(argc, argv);
  return leave_job();
}
