// What calls cost in large communicators, in bytes sent and in memory. Every case checks its
// results, and rank 0 prints "cost NAME BYTES" for one rank's share.
#include <malloc.h>
#include <mpi-ext.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <numeric>
#include <random>

#include "harness/program.hpp"

using namespace test;

namespace {

// Large blocks are mapped, and counted apart.
long heap() {
  const auto now = mallinfo2();
  return static_cast<long>(now.uordblks) + static_cast<long>(now.hblkhd);
}

// The job has a network namespace to itself.
long loopback_bytes() {
  std::ifstream devices("/proc/net/dev");
  for (std::string word; devices >> word && word != "lo:";) continue;
  long bytes = -1;
  devices >> bytes;
  CHECK(bytes >= 0);
  return bytes;
}

void report(const char* name, long bytes) {
  if (me == 0) printf("cost %s %ld\n", name, bytes);
}

// The least of a few runs, because heartbeats and new connections add to some.
void report_traffic(const char* name, const std::function<void()>& call) {
  std::vector<long> runs;
  for (int run = 0; run < 3; ++run) {
    barrier();
    const long before = me == 0 ? loopback_bytes() : 0;
    barrier();
    call();
    barrier();
    runs.push_back(me == 0 ? loopback_bytes() - before : 0);
  }
  report(name, std::ranges::min(runs) / ranks);
}

std::vector<int> numbers_below(std::size_t count) {
  std::vector<int> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

std::vector<int> translate_all(MPI_Group from, MPI_Group to) {
  int size = 0;
  CHECK_MPI(MPI_Group_size(from, &size));
  std::vector<int> found(size);
  CHECK_MPI(MPI_Group_translate_ranks(from, size, numbers_below(size).data(), to, found.data()));
  return found;
}

// Checks both directions, and frees the group.
void expect_members(MPI_Group group, const std::vector<int>& members) {
  MPI_Group world = MPI_GROUP_NULL;
  CHECK_MPI(MPI_Comm_group(MPI_COMM_WORLD, &world));
  std::vector<int> places(ranks, MPI_UNDEFINED);
  for (int place = 0; const int member : members) places[member] = place++;
  CHECK(translate_all(group, world) == members);
  CHECK(translate_all(world, group) == places);
  CHECK_MPI(MPI_Group_free(&world));
  CHECK_MPI(MPI_Group_free(&group));
}

MPI_Group group_of(MPI_Comm comm) {
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_MPI(MPI_Comm_group(comm, &group));
  return group;
}

using OfRank = std::function<int(int)>;

void split_by(const OfRank& color, const OfRank& key) {
  MPI_Comm part = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, color(me), key(me), &part));
  CHECK((part == MPI_COMM_NULL) == (color(me) == MPI_UNDEFINED));
  if (part == MPI_COMM_NULL) return;
  std::vector<int> members = numbers_below(ranks);
  std::erase_if(members, [&](int rank) { return color(rank) != color(me); });
  std::ranges::stable_sort(members, {}, key);
  expect_members(group_of(part), members);
  CHECK_MPI(MPI_Comm_free(&part));
}

int scrambled(int rank) {
  const unsigned bits = rank * 0x9e3779b9U;
  return static_cast<int>((bits ^ bits >> 15) * 0x85ebca6bU);
}

CASE(splits) {
  const OfRank same = [](int) { return 0; };
  report_traffic("spread", [&] { split_by([](int rank) { return rank % (ranks / 16); }, same); });
  report_traffic("reversed", [&] { split_by(same, std::negate()); });
  report_traffic("scrambled", [&] { split_by(same, scrambled); });
  report_traffic("shared", [] {
    MPI_Comm part = MPI_COMM_NULL;
    CHECK_MPI(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &part));
    const int each = static_cast<int>(number("each", ranks));
    std::vector<int> members(each);
    std::iota(members.begin(), members.end(), me / each * each);
    expect_members(group_of(part), members);
    CHECK_MPI(MPI_Comm_free(&part));
  });
  split_by([](int rank) { return rank % 5 == 0 ? MPI_UNDEFINED : scrambled(rank) >> 8 & 63; },
           [](int rank) { return scrambled(rank) % 3; });
}

CASE(all_to_all) {
  std::vector<int> sent = numbers_below(ranks);
  for (int& value : sent) value += me * ranks;
  std::vector<int> received(ranks);
  report_traffic("alltoall", [&] {
    CHECK_MPI(MPI_Alltoall(sent.data(), 1, MPI_INT, received.data(), 1, MPI_INT, MPI_COMM_WORLD));
  });
  for (int rank = 0; rank < ranks; ++rank) CHECK_EQ(received[rank], rank * ranks + me);
}

// A persistent request holds what the blocking call needs while it runs.
CASE(sparse) {
  const std::vector<int> sent(ranks, me);
  const std::vector<int> places = numbers_below(ranks);
  std::vector<int> received(ranks, -1);
  std::vector<int> counts(ranks);
  for (const int step : {1, -1, 16, -16, 40, -40}) counts[(me + ranks + step) % ranks] = 1;
  MPI_Request request = MPI_REQUEST_NULL;
  const long before = heap();
  CHECK_MPI(MPI_Alltoallv_init(sent.data(), counts.data(), places.data(), MPI_INT, received.data(),
                               counts.data(), places.data(), MPI_INT, MPI_COMM_WORLD, MPI_INFO_NULL,
                               &request));
  report("sparse", heap() - before);
  CHECK_MPI(MPI_Start(&request));
  CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_Request_free(&request));
  for (int rank = 0; rank < ranks; ++rank) CHECK_EQ(received[rank], counts[rank] == 1 ? rank : -1);
}

// Runs of any length in any order, as when new ranks have taken the places of failed ones.
CASE(groups_of_runs) {
  std::mt19937 random(me);
  std::vector<int> members = numbers_below(ranks);
  const auto any_place = [&] {
    return members.begin() + static_cast<int>(random() % members.size());
  };
  for (int cut = 0; cut < me % 40; ++cut) {
    const auto [first, middle] = std::minmax({any_place(), any_place()});
    std::rotate(first, middle, members.end());
    members.erase(any_place());
  }
  MPI_Group world = group_of(MPI_COMM_WORLD);
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_MPI(MPI_Group_incl(world, static_cast<int>(members.size()), members.data(), &group));
  expect_members(group, members);
  CHECK_MPI(MPI_Group_free(&world));
}

// The first shrink is left out, since it also takes in the news of the death.
void shrink_after_a_death() {
  constexpr int kShrinks = 8;
  const int victim = ranks / 3;
  int flag = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);  // everybody has left the last barrier
  if (me == victim) raise(SIGKILL);
  MPI_Comm rest = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  const long before = heap();
  for (int i = 0; i < kShrinks; ++i) CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  report("shrink", (heap() - before) / kShrinks);
  std::vector<int> members = numbers_below(ranks);
  std::erase(members, victim);
  expect_members(group_of(rest), members);
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  run_case(argc, argv);
  shrink_after_a_death();
  return leave_job();
}
