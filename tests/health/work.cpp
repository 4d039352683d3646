// Ranks compute and write to each other under locks, until a file appears.
// usage: work STOP_FILE BYTES COMPUTE_MICROSECONDS ring|hot [SECONDS_BEFORE_EPOCHS_COUNT]
//   ring  each rank writes to the next, and rests while either of the two is on a slow machine
//   hot   all others write to rank 0, whatever its health
#include <mpi-ext.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

bool is_slow(int rank) {
  int health = 0;
  MPIX_Comm_rank_health(MPI_COMM_WORLD, rank, &health);
  return health == MPIX_HEALTH_SLOW;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const std::filesystem::path stop_file = argv[1];
  std::vector<char> data(std::stoi(argv[2]));
  std::ranges::generate(data, std::minstd_rand());  // a link would compress zeros to nothing
  const int bytes = static_cast<int>(data.size());
  const double compute_s = std::stod(argv[3]) / 1e6;
  const bool is_ring = std::string(argv[4]) == "ring";
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int target = is_ring ? (rank + 1) % size : 0;

  char* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::printf("rank %d works in process group %d\n", rank, getpgrp());
  const double counts_from = MPI_Wtime() + (argc > 5 ? std::stod(argv[5]) : 0);
  long epochs = 0;
  for (bool rests = false; !std::filesystem::exists(stop_file);) {
    if (rests != (is_ring && (is_slow(rank) || is_slow(target)))) {
      rests = !rests;
      std::printf("rank %d %s\n", rank, rests ? "rests" : "works again");
    }
    if (rests || rank == target) {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
      continue;
    }
    for (const double until = MPI_Wtime() + compute_s; MPI_Wtime() < until;) {
    }
    for (char& each : data)
      each = static_cast<char>(5 * each + 1);  // a link compresses repeats too
    MPI_Win_lock(MPI_LOCK_SHARED, target, 0, win);
    MPI_Put(data.data(), bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, win);
    MPI_Win_unlock(target, win);
    if (MPI_Wtime() >= counts_from) ++epochs;
  }
  std::printf("rank %d did %ld epochs\n", rank, epochs);
  MPI_Win_free(&win);
  MPI_Finalize();
}
