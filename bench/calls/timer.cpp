// Times standard MPI calls, family by family. It runs on any MPI.
//
//   calls [PATTERN [SECONDS]]
#include "timer.hpp"

#include <algorithm>
#include <cstdio>

namespace {

constexpr int kBatches = 10;

double time_batch(int steps, const std::function<void(int)>& step) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  for (int i = 0; i < steps; ++i) step(i);
  double seconds = MPI_Wtime() - start;
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return seconds;
}

}  // namespace

Timer::Timer(const std::string& wanted, double seconds) : wanted_(wanted), seconds_(seconds) {
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0 || rank == size - 1) partner = size - 1 - rank;
}

void Timer::time(const std::string& name, int bytes, const std::function<void(int)>& step) const {
  const std::string label = name + "/" + std::to_string(bytes);
  if (!std::regex_match(label, wanted_)) return;
  // Each batch is sized by the best so far, so that one that was disturbed does not shrink the
  // rest.
  double best = time_batch(size, step) / size;  // also opens connections and touches memory
  for (int batch = 0; batch < kBatches; ++batch) {
    const int turns = static_cast<int>(std::min(seconds_ / kBatches / best / size, 1e5)) + 1;
    best = std::min(best, time_batch(turns * size, step) / (turns * size));
  }
  if (rank == 0) std::printf("%s %.3f\n", label.c_str(), best * 1e6);
  std::fflush(stdout);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const Timer timer(argc > 1 ? argv[1] : ".*", argc > 2 ? std::stod(argv[2]) : 0.1);
  if (timer.size < 2) {
    std::fputs("calls: needs at least 2 ranks\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  time_collectives(timer);
  time_messages(timer);
  time_windows(timer);
  MPI_Finalize();
}
