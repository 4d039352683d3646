// What the independent workloads share: seeded data, a clock for the work, and the report.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>

namespace independent {

constexpr std::uint64_t mix(std::uint64_t value) {
  value += 0x9e3779b97f4a7c15U;
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31U);
}

// Arithmetic that cannot be skipped: each round needs the one before.
constexpr std::uint64_t churn(std::uint64_t value, std::uint64_t rounds) {
  for (std::uint64_t round = 0; round < rounds; ++round) {
    value = mix(value);
  }
  return value;
}

// One run of `PROGRAM SEED COUNT`, from MPI_Init to MPI_Finalize.
class Run {
 public:
  Run(int argc, char** argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (argc != 3) {
      std::fputs("arguments: SEED COUNT\n", stderr);
      MPI_Abort(MPI_COMM_WORLD, 2);
    }
    seed = mix(std::strtoull(argv[1], nullptr, 10));
    count = std::strtoll(argv[2], nullptr, 10);
  }

  // A number from `least` to `most` that every rank can work out from the key.
  [[nodiscard]] int draw(int key, int least, int most) const {
    const auto choices = static_cast<std::uint64_t>(most - least) + 1;
    return least + static_cast<int>(mix(seed + static_cast<std::uint64_t>(key)) % choices);
  }

  template <typename Body>
  void time(Body body) {
    MPI_Barrier(MPI_COMM_WORLD);
    working_ = 0;
    const double start = MPI_Wtime();
    body();
    MPI_Barrier(MPI_COMM_WORLD);
    seconds_ = MPI_Wtime() - start;
    MPI_Allreduce(&working_, &all_working_, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  }

  template <typename Body>
  void work(Body body) {
    const double start = MPI_Wtime();
    body();
    working_ += MPI_Wtime() - start;
  }

  // Prints the time and a rank's mean time outside MPI, and returns the exit status.
  [[nodiscard]] int finish(bool right) const {
    int wrong = right ? 0 : 1;
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) {
      std::printf("%s seconds %.6f work %.6f\n", wrong != 0 ? "wrong" : "right", seconds_,
                  all_working_ / ranks);
    }
    MPI_Finalize();
    return wrong;
  }

  int rank = 0;
  int ranks = 0;
  std::uint64_t seed = 0;
  std::int64_t count = 0;

 private:
  double working_ = 0;
  double all_working_ = 0;
  double seconds_ = 0;
};

}  // namespace independent
