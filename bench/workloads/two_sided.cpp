// Messages and collectives. Here an operation is one round trip or one collective call.
#include "bench.hpp"

namespace bench {

void messages(const Settings& s, Meter& meter) {
  const int last = s.size - 1;
  std::uint64_t round = 0;
  meter.run_in_step([&] {
    std::uint64_t word = pattern(s.seed, 0, ++round);
    if (s.rank == 0) {
      MPI_Send(&word, 1, MPI_UINT64_T, last, 0, MPI_COMM_WORLD);
      MPI_Recv(&word, 1, MPI_UINT64_T, last, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      meter.check(word == ~pattern(s.seed, 0, round));
      meter.count(last, sizeof word);
    } else if (s.rank == last) {
      MPI_Recv(&word, 1, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      word = ~word;
      MPI_Send(&word, 1, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD);
    }
  });
}

void barrier(const Settings& s, Meter& meter) {
  meter.run_in_step([&] {
    MPI_Barrier(MPI_COMM_WORLD);
    meter.count(s.size - 1, 0);
  });
}

void allreduce(const Settings& s, Meter& meter) {
  const std::uint64_t ranks_sum = std::uint64_t{1} * s.size * (s.size + 1) / 2;
  std::uint64_t round = 0;
  meter.run_in_step([&] {
    const std::uint64_t unit = pattern(s.seed, 0, ++round);
    const std::uint64_t part = unit * (s.rank + 1);
    std::uint64_t sum = 0;
    MPI_Allreduce(&part, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    meter.check(sum == unit * ranks_sum);
    meter.count(s.size - 1, sizeof sum);
  });
}

}  // namespace bench
