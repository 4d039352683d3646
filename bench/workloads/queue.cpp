// One hot queue on rank 0, in three forms. Every rank on another machine draws tickets from it.
#include "bench.hpp"

namespace bench {
namespace {

constexpr int kHost = Queue::kHost;
constexpr std::uint64_t kOne = 1;

template <class Draw>
void draw_tickets(const Settings& s, Meter& meter, bool lock_all, Draw draw) {
  Queue queue(s, meter);
  if (lock_all) MPI_Win_lock_all(0, *queue);
  meter.run(s.is_remote(kHost), [&] { queue.count(draw(*queue)); });
  if (lock_all) MPI_Win_unlock_all(*queue);
  queue.check();
}

}  // namespace

std::uint64_t Queue::draw(MPI_Win win) {
  std::uint64_t ticket = 0;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kHost, 0, win);
  MPI_Fetch_and_op(&kOne, &ticket, MPI_UINT64_T, kHost, 0, MPI_SUM, win);
  MPI_Win_unlock(kHost, win);
  return ticket;
}

void Queue::count(std::uint64_t ticket) {
  count_and_sum_[0] += 1;
  count_and_sum_[1] += pattern(settings_.seed, 0, ticket);
  meter_.count(kHost, sizeof ticket);
}

void Queue::check() {
  MPI_Allreduce(MPI_IN_PLACE, &count_and_sum_, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  window_.visit([&](const std::uint64_t* own) {
    if (settings_.rank != kHost) return;
    std::uint64_t sum = 0;
    for (std::uint64_t ticket = 0; ticket < count_and_sum_[0]; ++ticket)
      sum += pattern(settings_.seed, 0, ticket);
    meter_.check(own[0] == count_and_sum_[0] && sum == count_and_sum_[1]);
  });
}

void queue_atomic(const Settings& s, Meter& meter) { draw_tickets(s, meter, false, Queue::draw); }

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
