// Checks every collective against a naive model, on communicators of random members in random
// order.
//
//   models SEED COMMUNICATORS MOST_ITEMS
#include <string>

#include "collectives/cases.hpp"

namespace {

struct Sample {
  MPI_Comm comm = MPI_COMM_NULL;
  int side = 0;
};

// Two groups of uneven size, with uneven shares of each machine, apart or joined.
Sample draw_communicator(std::mt19937_64& random, int number, int rank, int size) {
  std::vector<int> sides(size);
  std::vector<int> keys(size);
  std::iota(keys.begin(), keys.end(), 0);
  for (int& side : sides) side = number % 4 != 0 && random() % 4 == 0 ? 1 : 0;
  if (number % 3 == 1) std::ranges::reverse(keys);
  if (number % 5 == 2) std::ranges::shuffle(keys, random);

  Sample sample{.side = sides[rank]};
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, sample.side, keys[rank], &sample.comm));
  int other_leader = -1;
  for (int other = 0; other < size; ++other) {
    if (sides[other] == sample.side) continue;
    if (other_leader < 0 || keys[other] < keys[other_leader]) other_leader = other;
  }
  if (number % 4 == 3 && other_leader >= 0) {
    MPI_Comm local = sample.comm;
    CHECK_MPI(MPI_Intercomm_create(local, 0, MPI_COMM_WORLD, other_leader, 0, &sample.comm));
    MPI_Comm_free(&local);
  }
  return sample;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  CHECK_EQ(argc, 4);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  std::mt19937_64 random(std::stoull(argv[1]));
  int calls = 0;
  for (int number = 0; number < std::stoi(argv[2]); ++number) {
    Sample sample = draw_communicator(random, number, rank, size);
    for (std::size_t i = 0; i < 3 * Case::kNames.size(); ++i, ++calls) {
      Case call(sample.comm, sample.side, random(), std::stoi(argv[3]));
      CHECK_MPI(call.run(i % Case::kNames.size()));
    }
    CHECK_MPI(MPI_Barrier(sample.comm));
    MPI_Comm_free(&sample.comm);
  }
  if (rank == 0) printf("%d calls agreed with the model\n", calls);
  MPI_Finalize();
}
