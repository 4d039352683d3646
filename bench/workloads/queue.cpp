// One hot queue on rank 0, in three forms. Every rank on another machine draws tickets from it.
#include "bench.hpp"

namespace bench {
namespace {

constexpr int kHost = 0;
constexpr std::uint64_t kOne = 1;

// Checks that the tickets drawn were 0, 1, 2, ... once each, by the sum of their hashes.
template <class Draw>
void draw_tickets(const Settings& s, Meter& meter, bool lock_all, Draw draw) {
  Window window(s, 8);
  std::array<std::uint64_t, 2> count_and_sum{};
  if (lock_all) MPI_Win_lock_all(0, *window);
  meter.run(s.is_remote(kHost), [&] {
    count_and_sum[0] += 1;
    count_and_sum[1] += pattern(s.seed, 0, draw(*window));
    meter.count(kHost, sizeof kOne);
  });
  if (lock_all) MPI_Win_unlock_all(*window);

  MPI_Allreduce(MPI_IN_PLACE, &count_and_sum, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  window.visit([&](const std::uint64_t* own) {
    if (s.rank != kHost) return;
    std::uint64_t sum = 0;
    for (std::uint64_t ticket = 0; ticket < count_and_sum[0]; ++ticket)
      sum += pattern(s.seed, 0, ticket);
    meter.check(own[0] == count_and_sum[0] && sum == count_and_sum[1]);
  });
}

}  // namespace

void queue_atomic(const Settings& s, Meter& meter) {
  draw_tickets(s, meter, false, [](MPI_Win win) {
    std::uint64_t ticket = 0;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kHost, 0, win);
    MPI_Fetch_and_op(&kOne, &ticket, MPI_UINT64_T, kHost, 0, MPI_SUM, win);
    MPI_Win_unlock(kHost, win);
    return ticket;
  });
}

void queue_get_put(const Settings& s, Meter& meter) {
  draw_tickets(s, meter, false, [&](MPI_Win win) {
    std::uint64_t ticket = 0;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kHost, 0, win);
    MPI_Get(&ticket, 1, MPI_UINT64_T, kHost, 0, 1, MPI_UINT64_T, win);
    MPI_Win_flush(kHost, win);
    const std::uint64_t next = ticket + 1;
    MPI_Put(&next, 1, MPI_UINT64_T, kHost, 0, 1, MPI_UINT64_T, win);
    MPI_Win_unlock(kHost, win);
    meter.count(kHost, sizeof next);  // the second operation of this draw
    return ticket;
  });
}

void queue_counter(const Settings& s, Meter& meter) {
  draw_tickets(s, meter, true, [](MPI_Win win) {
    std::uint64_t ticket = 0;
    MPI_Fetch_and_op(&kOne, &ticket, MPI_UINT64_T, kHost, 0, MPI_SUM, win);
    MPI_Win_flush(kHost, win);
    return ticket;
  });
}

}  // namespace bench
