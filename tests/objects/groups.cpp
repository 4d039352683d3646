// Random group operations must agree with the same operations on lists of world ranks.
#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

#include "harness/check.h"

namespace {

using Ranks = std::vector<int>;

MPI_Group world;
Ranks everyone;
int me;

int position(const Ranks& ranks, int rank) {
  const auto found = std::ranges::find(ranks, rank);
  return found == ranks.end() ? MPI_UNDEFINED : static_cast<int>(found - ranks.begin());
}

Ranks keep(Ranks ranks, const Ranks& other, bool inside) {
  std::erase_if(ranks, [&](int rank) { return (position(other, rank) >= 0) != inside; });
  return ranks;
}

void check_group(MPI_Group group, const Ranks& members) {
  int size = 0;
  int rank = 0;
  MPI_Group_size(group, &size);
  MPI_Group_rank(group, &rank);
  CHECK_EQ(size, members.size());
  CHECK_EQ(rank, position(members, me));
  Ranks found(members.size());
  MPI_Group_translate_ranks(group, size, everyone.data(), world, found.data());
  CHECK(found == members);
  found.resize(everyone.size());
  MPI_Group_translate_ranks(world, std::ssize(everyone), everyone.data(), group, found.data());
  for (const int other : everyone) CHECK_EQ(found[other], position(members, other));
}

Ranks random_group(std::mt19937& random, MPI_Group* group) {
  const auto draw = [&] { return static_cast<int>(random() % everyone.size()); };
  const bool exclude = random() % 2 == 0;
  Ranks named;
  if (random() % 2 == 0) {
    named = everyone;
    std::ranges::shuffle(named, random);
    named.resize(draw());
    (exclude ? MPI_Group_excl : MPI_Group_incl)(world, std::ssize(named), named.data(), group);
  } else {
    int range[1][3] = {{draw(), draw(), 1 + draw() % 3}};
    auto& [first, last, stride] = range[0];
    if (last < first) stride = -stride;
    for (int i = 0; i <= (last - first) / stride; ++i) named.push_back(first + i * stride);
    (exclude ? MPI_Group_range_excl : MPI_Group_range_incl)(world, 1, range, group);
  }
  return exclude ? keep(everyone, named, false) : named;
}

void check_random_pair(std::mt19937& random) {
  MPI_Group groups[5];
  const Ranks a = random_group(random, &groups[0]);
  const Ranks b = random_group(random, &groups[1]);
  MPI_Group_intersection(groups[0], groups[1], &groups[2]);
  MPI_Group_difference(groups[0], groups[1], &groups[3]);
  MPI_Group_union(groups[0], groups[1], &groups[4]);
  Ranks both = a;
  for (const int rank : keep(b, a, false)) both.push_back(rank);
  int result = 0;
  MPI_Group_compare(groups[0], groups[1], &result);
  CHECK_EQ(result, a == b                              ? MPI_IDENT
                   : std::ranges::is_permutation(a, b) ? MPI_SIMILAR
                                                       : MPI_UNEQUAL);
  const Ranks expected[] = {a, b, keep(a, b, true), keep(a, b, false), both};
  for (int i = 0; i < 5; ++i) {
    check_group(groups[i], expected[i]);
    MPI_Group_free(&groups[i]);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  everyone.resize(size);
  std::iota(everyone.begin(), everyone.end(), 0);
  std::mt19937 random(me);
  for (int round = 0; round < 2000; ++round) check_random_pair(random);

  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Group group;
  const int twice[] = {0, 0};
  int endless[1][3] = {{0, 1, 0}};
  CHECK_CLASS(MPI_Group_incl(world, 2, twice, &group), MPI_ERR_RANK);
  CHECK_CLASS(MPI_Group_excl(world, 1, &size, &group), MPI_ERR_RANK);
  CHECK_CLASS(MPI_Group_range_incl(world, 1, endless, &group), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Group_size(MPI_GROUP_NULL, &size), MPI_ERR_GROUP);
  return MPI_Finalize();
}
