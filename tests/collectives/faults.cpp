// Collectives while ranks die, stall or revoke. Each scenario checks itself, and a hang is a
// failure.
//
//   faults SCENARIO [NUMBER]
#include <malloc.h>
#include <mpi-ext.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>

#include <map>
#include <string>

#include "collectives/cases.hpp"

namespace {

int rank = 0;
int size = 0;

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
void random_deaths(int seed) {
  std::mt19937_64 random(seed);
  MPI_Comm comm = MPI_COMM_WORLD;
  for (int members = size; members > size - 4; --members) {
    int me = 0;
    MPI_Comm_rank(comm, &me);
    const int delay = static_cast<int>(random() % 20000);
    if (me == static_cast<int>(random() % members)) die_in(delay);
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
void absent_neighbour(int form) {
  if (rank == 1) raise(SIGKILL);
  if (rank == 0) {
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
    return;
  }
  CHECK_CLASS(IN_FORM(static_cast<Form>(form), Barrier, Ibarrier, MPI_COMM_WORLD),
              MPIX_ERR_PROC_FAILED);
}

// A rank that dies after its part is done spoils nothing, even for ranks that know of its death.
void death_afterwards(int /*unused*/) {
  const int victim = size - 1;
  int value = rank == victim ? 42 : 0;
  while (rank != victim && failed_members(MPI_COMM_WORLD) == 0) usleep(1000);
  CHECK_MPI(MPI_Bcast(&value, 1, MPI_INT, victim, MPI_COMM_WORLD));
  if (rank == victim) raise(SIGKILL);
  CHECK_EQ(value, 42);
  MPI_Comm survivors;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors));
  CHECK_CLASS(MPI_Barrier(MPI_COMM_WORLD), MPIX_ERR_PROC_FAILED);

  for (int members = size - 1; members > 1; --members) {
    CHECK_MPI(MPI_Barrier(survivors));
    if (rank == members - 1) raise(SIGKILL);
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, members - 1, 0, survivors, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
    CHECK_MPI(MPIX_Comm_shrink(survivors, &survivors));
  }
}

void revoked(int /*unused*/) {
  for (const Form form : {Form::kBlocking, Form::kNonblocking, Form::kPersistent}) {
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Barrier(MPI_COMM_WORLD);
    std::vector<int> values(100000);
    if (rank == 1) {
      usleep(50000);
      CHECK_MPI(MPIX_Comm_revoke(comm));
    }
    CHECK_CLASS(IN_FORM(form, Allreduce, Iallreduce, MPI_IN_PLACE, values.data(), 100000, MPI_INT,
                        MPI_SUM, comm),
                MPIX_ERR_REVOKED);
    CHECK_CLASS(MPI_Bcast(values.data(), 1, MPI_INT, rank, comm), MPIX_ERR_REVOKED);
    MPI_Comm_free(&comm);
  }
  CHECK_MPI(Case(MPI_COMM_WORLD, 0, 1, 1000).run(2));
}

// A program that ignores the errors gains no memory, and never gets a result again.
void stubborn(int /*unused*/) {
  if (rank == 1) raise(SIGKILL);
  std::vector<int> values(1000);
  std::size_t used = 0;
  for (int i = 0; i < 20000; ++i) {
    if (i == 1000) used = mallinfo2().uordblks;
    CHECK_CLASS(MPI_Allreduce(MPI_IN_PLACE, values.data(), 1000, MPI_INT, MPI_SUM, MPI_COMM_WORLD),
                MPIX_ERR_PROC_FAILED);
    CHECK_CLASS(MPI_Bcast(values.data(), 1000, MPI_INT, i % size, MPI_COMM_WORLD),
                MPIX_ERR_PROC_FAILED);
  }
  CHECK(mallinfo2().uordblks < used + 100000);
}

// Rank 1 cannot get its working memory, and nobody waits for it.
void short_of_memory(int /*unused*/) {
  constexpr int kEach = 1 << 20;
  std::vector<int> values(static_cast<std::size_t>(size) * kEach);
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  const rlimit tight{values.size() * sizeof(int) * 3 / 2, limit.rlim_max};
  if (rank == 1) setrlimit(RLIMIT_DATA, &tight);
  CHECK_CLASS(MPI_Reduce_scatter_block(MPI_IN_PLACE, values.data(), kEach, MPI_INT, MPI_SUM,
                                       MPI_COMM_WORLD),
              rank == 1 ? MPI_ERR_NO_MEM : MPI_ERR_OTHER);
  setrlimit(RLIMIT_DATA, &limit);
  MPI_Comm fresh;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &fresh));
  CHECK_MPI(Case(fresh, 0, 1, 1000).run(2));
}

// Runs collectives while the test cuts the network, and stops at the first error.
// Prints how each rank ended.
void until_error(int rounds_of_10ms) {
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("running");
  fflush(stdout);
  int code = MPI_SUCCESS;
  for (int i = 0; i < rounds_of_10ms && code == MPI_SUCCESS; ++i) {
    code = Case(MPI_COMM_WORLD, 0, i, 1000).run(i % Case::kNames.size());
    usleep(10000);
  }
  printf("rank %d ended with class %d\n", rank, error_class_of(code));
  fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm ready;
  MPI_Comm_dup(MPI_COMM_WORLD, &ready);
  CHECK_MPI(MPI_Barrier(ready));
  const std::map<std::string, void (*)(int)> scenarios = {{"random_deaths", random_deaths},
                                                          {"absent_neighbour", absent_neighbour},
                                                          {"death_afterwards", death_afterwards},
                                                          {"revoked", revoked},
                                                          {"stubborn", stubborn},
                                                          {"until_error", until_error},
                                                          {"short_of_memory", short_of_memory}};
  scenarios.at(argv[1])(argc > 2 ? std::stoi(argv[2]) : 0);
  puts("survived");
  MPI_Finalize();
}
