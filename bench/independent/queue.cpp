// Every rank draws tickets from one word on rank 0, by fetch-and-add under a shared lock, until
// COUNT tasks are done. Most tasks take some microseconds, and one in sixteen ten times as long.
// Each ticket must be drawn once, and the results must add up to those of a fixed division.
#include <algorithm>
#include <cstddef>
#include <vector>

#include "workload.hpp"

namespace {

std::uint64_t solve(const independent::Run& run, std::int64_t ticket) {
  const std::uint64_t task = independent::mix(run.seed + static_cast<std::uint64_t>(ticket));
  const std::uint64_t rounds = 500 + ((task >> 8U) % 3000);
  return independent::churn(task, task % 16 == 0 ? 10 * rounds : rounds) >> 32U;
}

}  // namespace

int main(int argc, char** argv) {
  independent::Run run(argc, argv);
  std::int64_t* counter = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_allocate(run.rank == 0 ? sizeof(*counter) : 0, sizeof(*counter), MPI_INFO_NULL,
                   MPI_COMM_WORLD, static_cast<void*>(&counter), &window);
  if (run.rank == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    *counter = 0;
    MPI_Win_unlock(0, window);
  }

  std::vector<int> draws(static_cast<std::size_t>(run.count));
  std::uint64_t balance = 0;
  run.time([&] {
    const std::int64_t one = 1;
    for (;;) {
      std::int64_t ticket = 0;
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
      MPI_Fetch_and_op(&one, &ticket, MPI_INT64_T, 0, 0, MPI_SUM, window);
      MPI_Win_unlock(0, window);
      if (ticket >= run.count) {
        return;
      }
      ++draws.at(static_cast<std::size_t>(ticket));
      run.work([&] { balance += solve(run, ticket); });
    }
  });
  MPI_Win_free(&window);

  for (std::int64_t ticket = run.rank; ticket < run.count; ticket += run.ranks) {
    balance -= solve(run, ticket);
  }
  MPI_Allreduce(MPI_IN_PLACE, &balance, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, draws.data(), static_cast<int>(run.count), MPI_INT, MPI_SUM,
                MPI_COMM_WORLD);
  return run.finish(balance == 0 && std::ranges::count(draws, 1) == run.count);
}
