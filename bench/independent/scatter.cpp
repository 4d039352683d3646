// Under one MPI_Win_lock_all, each rank computes COUNT batches of 16 to 112 patches of 8 to 640
// bytes, adds each to a random place in an unevenly divided array, and flushes after each batch.
// Every cell must equal the sum of the ranks' private tallies.
#include <algorithm>
#include <cstddef>
#include <vector>

#include "workload.hpp"

namespace {

using independent::mix;
using independent::Run;

constexpr int longest_patch = 80;
constexpr std::size_t longest_batch = 112;

struct Patch {
  int owner = 0;
  int offset = 0;
  int length = 0;
  const std::int64_t* values = nullptr;
};

int cells_of(const Run& run, int rank) { return run.draw(rank, 4000, 12000); }

int below(std::uint64_t random, int limit) {
  return static_cast<int>(random % static_cast<std::uint64_t>(limit));
}

template <typename Add, typename Flush>
void assemble(Run& run, Add add, Flush flush) {
  std::vector<std::int64_t> buffer(longest_batch * longest_patch);
  std::uint64_t state = mix(run.seed - static_cast<std::uint64_t>(run.rank) - 1);
  for (std::int64_t batch = 0; batch < run.count; ++batch) {
    std::int64_t* unused = buffer.data();
    for (std::uint64_t left = 16 + (state % (longest_batch - 15)); left > 0; --left) {
      Patch patch{.values = unused};
      run.work([&] {
        patch.owner = below(state, run.ranks);
        patch.length = 1 + below(state >> 16U, longest_patch);
        patch.offset = below(state >> 32U, cells_of(run, patch.owner) - patch.length + 1);
        for (int i = 0; i < patch.length; ++i) {
          state = independent::churn(state, 10);
          *unused++ = static_cast<std::int64_t>(state >> 40U);
        }
      });
      add(patch);
    }
    flush();
  }
}

}  // namespace

int main(int argc, char** argv) {
  Run run(argc, argv);
  const int mine = cells_of(run, run.rank);
  std::int64_t* cells = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_allocate(mine * MPI_Aint{sizeof(*cells)}, sizeof(*cells), MPI_INFO_NULL, MPI_COMM_WORLD,
                   static_cast<void*>(&cells), &window);
  MPI_Win_lock_all(0, window);
  std::fill_n(cells, mine, 0);
  MPI_Win_sync(window);
  run.time([&] {
    assemble(
        run,
        [&](const Patch& patch) {
          MPI_Accumulate(patch.values, patch.length, MPI_INT64_T, patch.owner, patch.offset,
                         patch.length, MPI_INT64_T, MPI_SUM, window);
        },
        [&] { MPI_Win_flush_all(window); });
  });
  MPI_Win_sync(window);
  const std::vector<std::int64_t> answer(cells, cells + mine);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);

  std::vector<std::vector<std::int64_t>> tallies;
  tallies.reserve(static_cast<std::size_t>(run.ranks));
  for (int rank = 0; rank < run.ranks; ++rank) {
    tallies.emplace_back(static_cast<std::size_t>(cells_of(run, rank)));
  }
  const auto tally = [&](const Patch& patch) {
    std::int64_t* to = tallies.at(static_cast<std::size_t>(patch.owner)).data() + patch.offset;
    for (int i = 0; i < patch.length; ++i) {
      to[i] += patch.values[i];
    }
  };
  assemble(run, tally, [] {});
  std::vector<std::int64_t> expected(answer.size());
  for (int rank = 0; rank < run.ranks; ++rank) {
    MPI_Reduce(tallies.at(static_cast<std::size_t>(rank)).data(), expected.data(),
               cells_of(run, rank), MPI_INT64_T, MPI_SUM, rank, MPI_COMM_WORLD);
  }
  return run.finish(answer == expected);
}
