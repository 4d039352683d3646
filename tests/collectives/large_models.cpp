// Splits, groups and all-to-alls of many ranks against plain lists, also while ranks die.
// All ranks draw the same numbers. Options: seed, rounds.
#include <mpi-ext.h>
#include <sys/time.h>

#include <climits>
#include <csignal>

#include "collectives/cases.hpp"
#include "harness/program.hpp"

using namespace test;

namespace {

using List = std::vector<int>;  // of ranks in `everyone`

MPI_Group everyone = MPI_GROUP_NULL;

std::mt19937_64& generator() {
  static std::mt19937_64 random(static_cast<int>(number("seed", 1)));
  return random;
}
int draw(std::size_t limit) { return static_cast<int>(generator()() % limit); }
int rounds() { return static_cast<int>(number("rounds", 4)); }
int length(const List& list) { return static_cast<int>(list.size()); }

int place_in(const List& list, int rank) {
  const auto found = std::ranges::find(list, rank);
  return found == list.end() ? MPI_UNDEFINED : static_cast<int>(found - list.begin());
}

List up_to(int end) {
  List list(end);
  std::iota(list.begin(), list.end(), 0);
  return list;
}

// Also frees the group.
void expect_group(MPI_Group group, const List& expected) {
  int value = -1;
  CHECK_MPI(MPI_Group_size(group, &value));
  CHECK_EQ(value, length(expected));
  CHECK_MPI(MPI_Group_rank(group, &value));
  CHECK_EQ(value, place_in(expected, me));
  const List all = up_to(ranks);
  List found(ranks);
  CHECK_MPI(MPI_Group_translate_ranks(group, length(expected), all.data(), everyone, found.data()));
  CHECK(std::equal(expected.begin(), expected.end(), found.begin()));
  List places(ranks, MPI_UNDEFINED);
  for (int place = 0; const int rank : expected) places[rank] = place++;
  CHECK_MPI(MPI_Group_translate_ranks(everyone, ranks, all.data(), group, found.data()));
  CHECK(found == places);
  CHECK_MPI(MPI_Group_free(&group));
}

void expect_comm(MPI_Comm comm, const List& local, const List& remote = {}) {
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_MPI(MPI_Comm_group(comm, &group));
  expect_group(group, local);
  if (remote.empty()) return;
  CHECK_MPI(MPI_Comm_remote_group(comm, &group));
  expect_group(group, remote);
}

// Most of the numbers below `end`, in shuffled runs.
List draw_runs(int end) {
  const int longest = std::array{1, 14, 16, 40, 300}[draw(5)];
  std::vector<List> runs(1);
  for (int rank = 0, left = 1 + draw(longest); rank < end; ++rank) {
    runs.back().push_back(rank);
    if (--left > 0) continue;
    runs.emplace_back();
    left = 1 + draw(longest);
    rank += draw(8) == 0 ? 1 : 0;
  }
  if (draw(3) != 0) std::ranges::shuffle(runs, generator());
  List list;
  for (const List& run : runs) list.insert(list.end(), run.begin(), run.end());
  return list;
}

// A colour and a key for every rank.
struct Choices {
  Choices() : colours(ranks), keys(ranks) {
    const int kinds = std::array{1, 1, 2, 3, 17, ranks}[draw(6)];
    const int colouring = draw(4);
    const int ordering = draw(7);
    const int absent = std::array{0, 0, 0, 1, 1, 50, 100}[draw(7)];
    List places(ranks);
    for (int place = 0; const int rank : draw_runs(ranks)) places[rank] = place++;
    for (int rank = 0; rank < ranks; ++rank) {
      const std::array colour{rank % kinds, rank * kinds / ranks, draw(kinds),
                              INT_MAX - draw(kinds)};
      colours[rank] = draw(100) < absent ? MPI_UNDEFINED : colour[colouring];
      const int extreme = std::array{INT_MIN, INT_MAX, MPI_UNDEFINED, 0}[draw(4)];
      const auto any = static_cast<int>(generator()());
      keys[rank] =
          std::array{0, -rank, draw(3) - 1, extreme, any, places[rank], rank % 5}[ordering];
    }
  }

  List my_part(List list) const {
    std::erase_if(list, [&](int rank) { return colours[rank] != colours[me]; });
    std::ranges::stable_sort(list, {}, [&](int rank) { return keys[rank]; });
    return colours[me] == MPI_UNDEFINED ? List() : list;
  }

  int split(MPI_Comm comm, MPI_Comm* part) const {
    return MPI_Comm_split(comm, colours[me], keys[me], part);
  }

  List colours;
  List keys;
};

// Blocks of up to 32 items are routed, and longer ones go straight to their ranks.
int all_to_all(MPI_Comm comm, int side, std::uint64_t seed) {
  const auto first = std::ranges::find(Case::kNames, std::string_view("alltoall"));
  int size = 0;
  CHECK_MPI(MPI_Comm_size(comm, &size));
  int others = 0;
  if (side >= 0) CHECK_MPI(MPI_Comm_remote_size(comm, &others));
  const int longest = std::array{2, 7, 32, 33}[seed / 6 % 4];
  return Case(comm, std::max(side, 0), seed, (longest - 1) * std::max(size, others))
      .run(first - Case::kNames.begin() + std::array{0, 0, 0, 0, 1, 2}[seed % 6]);
}

// Splits three deep. `side` is negative for an intracommunicator.
void split_and_trade(MPI_Comm top, const List& members, const List& others = {}, int side = -1) {
  for (int round = 0; round < rounds(); ++round) {
    MPI_Comm comm = top;
    List local = members;
    List remote = others;
    for (int depth = 0; depth < 3; ++depth) {
      const Choices choices;
      const std::uint64_t seed = generator()();
      if (comm == MPI_COMM_NULL) continue;
      MPI_Comm part = MPI_COMM_NULL;
      CHECK_MPI(choices.split(comm, &part));
      if (comm != top) CHECK_MPI(MPI_Comm_free(&comm));
      comm = part;
      local = choices.my_part(local);
      remote = choices.my_part(remote);
      CHECK_EQ(comm == MPI_COMM_NULL, local.empty() || (side >= 0 && remote.empty()));
      if (comm == MPI_COMM_NULL) continue;
      expect_comm(comm, local, remote);
      CHECK_MPI(all_to_all(comm, side, seed));
    }
    if (comm != MPI_COMM_NULL) CHECK_MPI(MPI_Comm_free(&comm));
  }
}

MPI_Group group_with(const List& list) {
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_MPI(MPI_Group_incl(everyone, length(list), list.data(), &group));
  return group;
}

List without(List list, const List& unwanted) {
  std::erase_if(list, [&](int rank) { return place_in(unwanted, rank) != MPI_UNDEFINED; });
  return list;
}

List picked(const List& list, List places) {
  for (int& place : places) place = list[place];
  return places;
}

List members_of(MPI_Comm comm) {
  MPI_Group group = MPI_GROUP_NULL;
  int size = 0;
  CHECK_MPI(MPI_Comm_group(comm, &group));
  CHECK_MPI(MPI_Group_size(group, &size));
  List list(size);
  CHECK_MPI(MPI_Group_translate_ranks(group, size, up_to(size).data(), everyone, list.data()));
  CHECK_MPI(MPI_Group_free(&group));
  return list;
}

CASE(groups) {
  for (int round = 0; round < rounds(); ++round) {
    const List a = draw_runs(ranks);
    List b = draw(4) == 0 ? a : draw_runs(1 + draw(ranks));
    if (draw(2) == 0) std::rotate(b.begin(), b.begin() + draw(b.size()), b.end());
    MPI_Group first = group_with(a);
    MPI_Group second = group_with(b);
    MPI_Group result = MPI_GROUP_NULL;
    CHECK_MPI(MPI_Group_difference(first, second, &result));
    expect_group(result, without(a, b));
    CHECK_MPI(MPI_Group_intersection(first, second, &result));
    expect_group(result, without(a, without(a, b)));
    List both = a;
    for (const int rank : without(b, a)) both.push_back(rank);
    CHECK_MPI(MPI_Group_union(first, second, &result));
    expect_group(result, both);
    int likeness = -1;
    CHECK_MPI(MPI_Group_compare(first, second, &likeness));
    CHECK_EQ(likeness == MPI_IDENT, a == b);
    CHECK_EQ(likeness == MPI_UNEQUAL, both != a || a.size() != b.size());

    List places = draw_runs(1 + draw(a.size()));
    CHECK_MPI(MPI_Group_incl(first, length(places), places.data(), &result));
    expect_group(result, picked(a, places));
    CHECK_MPI(MPI_Group_excl(first, length(places), places.data(), &result));
    expect_group(result, without(a, picked(a, places)));
    const int from = draw(a.size());
    const int to = draw(a.size());
    const int stride = (1 + draw(2) * draw(40)) * (from <= to ? 1 : -1);
    places = up_to((to - from) / stride + 1);
    for (int& place : places) place = from + place * stride;
    int range[1][3] = {{from, to, stride}};
    CHECK_MPI(MPI_Group_range_incl(first, 1, range, &result));
    expect_group(result, picked(a, places));
    CHECK_MPI(MPI_Group_range_excl(first, 1, range, &result));
    expect_group(result, without(a, picked(a, places)));

    MPI_Comm comm = MPI_COMM_NULL;
    CHECK_MPI(round % 2 == 0 ? MPI_Comm_create(MPI_COMM_WORLD, first, &comm)
                             : MPI_Comm_create_group(MPI_COMM_WORLD, first, 0, &comm));
    const std::uint64_t seed = generator()();
    expect_group(first, a);
    expect_group(second, b);
    CHECK_EQ(comm == MPI_COMM_NULL, place_in(a, me) == MPI_UNDEFINED);
    if (comm == MPI_COMM_NULL) continue;
    CHECK_MPI(Case(comm, 0, seed, ranks).run(seed % Case::kNames.size()));
    CHECK_MPI(MPI_Comm_free(&comm));
  }
}

CASE(splits) { split_and_trade(MPI_COMM_WORLD, up_to(ranks)); }

CASE(intercommunicators) {
  List first = draw_runs(ranks);
  first.resize(1 + draw(first.size() - 1));
  const std::array sides{first, without(up_to(ranks), first)};
  const int side = place_in(first, me) == MPI_UNDEFINED ? 1 : 0;
  MPI_Comm local = MPI_COMM_NULL;
  MPI_Comm both = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, side, place_in(sides[side], me), &local));
  CHECK_MPI(MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, sides[1 - side][0], 0, &both));
  split_and_trade(both, sides[side], sides[1 - side], side);
}

// In each round one rank revokes, dies or kills its machine, at any moment of the calls.
void faults() {
  static pid_t doomed = 0;
  signal(SIGALRM, [](int) { kill(doomed, SIGKILL); });
  const std::string fault = option("fault", "rank");
  std::uint64_t digest = 0;
  int failed_splits = 0;
  MPI_Comm comm = MPI_COMM_WORLD;
  for (int round = 0; round < rounds(); ++round) {
    CHECK_MPI(MPIX_Comm_shrink(comm, &comm));
    const List members = members_of(comm);
    // Multiples of 8 and 64 pass on the parts of others.
    const int unit = std::array{1, 8, 64, 64}[draw(4)];
    const bool chosen = members[draw(members.size()) / unit * unit] == me;
    const itimerval fuse{{}, {0, 1 + draw(static_cast<int>(number("microseconds", 30'000)))}};
    const int last_step = draw(6);
    if (chosen && fault != "revoke") {
      doomed = fault == "machine" ? getppid() : getpid();
      setitimer(ITIMER_REAL, &fuse, nullptr);
    }
    for (int step = 0; step < 6; ++step) {
      if (chosen && fault == "revoke" && step == last_step) CHECK_MPI(MPIX_Comm_revoke(comm));
      if (step == 4) {
        all_to_all(comm, -1, generator()() / 24 * 24 + (round % 8 == 7 ? 4 : 0));
        continue;
      }
      const Choices choices;
      MPI_Comm part = MPI_COMM_NULL;
      int outcome = 0;
      CHECK_MPI(MPI_Error_class(choices.split(comm, &part), &outcome));
      digest = digest * 1'000'003 + outcome;
      failed_splits += outcome == MPI_SUCCESS ? 0 : 1;
      CHECK_EQ(part == MPI_COMM_NULL, outcome != MPI_SUCCESS || choices.my_part(members).empty());
      if (part == MPI_COMM_NULL) continue;
      expect_comm(part, choices.my_part(members));
      CHECK_MPI(MPI_Comm_free(&part));
    }
    if (doomed != 0) sleep_for(3600);
  }
  CHECK_MPI(MPIX_Comm_shrink(comm, &comm));
  printf("outcomes %lx with %d failed splits\n", digest, failed_splits);
  options["rounds"] = "2";
  split_and_trade(comm, members_of(comm));
}

}  // namespace

// With fault=rank, the dead are then respawned.
int main(int argc, char** argv) {
  join_job(argc, argv);
  MPI_Comm whole = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&whole));
  if (whole == MPI_COMM_NULL) {
    CHECK_MPI(MPI_Comm_group(MPI_COMM_WORLD, &everyone));
    options.contains("fault") ? faults() : run_case(argc, argv);
    if (option("fault", "") != "rank") return leave_job();
    CHECK_MPI(MPIX_Comm_respawn(MPI_COMM_WORLD, &whole));
  }
  CHECK_MPI(MPI_Comm_rank(whole, &me));
  CHECK_MPI(MPI_Comm_size(whole, &ranks));
  CHECK_MPI(MPI_Comm_group(whole, &everyone));
  generator().seed(static_cast<int>(number("seed", 1)));
  options["rounds"] = "2";
  split_and_trade(whole, up_to(ranks));
  return leave_job();
}
