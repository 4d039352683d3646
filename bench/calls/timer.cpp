// Times standard MPI calls, family by family. It runs on any MPI.
//
//   calls [PATTERN [SECONDS [FAMILY]]]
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

void on_error(MPI_Win* /*win*/, int* /*code*/, ...) { require(false, "a call on a window"); }

}  // namespace

Timer::Timer(const std::string& wanted, double seconds) : wanted_(wanted), seconds_(seconds) {
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (rank == 0 || rank == size - 1) partner = size - 1 - rank;
}

bool Timer::wants(const std::string& name, int bytes) const {
  return std::regex_match(name + "/" + std::to_string(bytes), wanted_);
}

void Timer::time(const std::string& name, int bytes, const std::function<void(int)>& step,
                 int turn) const {
  if (!wants(name, bytes)) return;
  if (turn == 0) turn = size;
  // Each batch is sized by the best so far, so that one that was disturbed does not shrink the
  // rest.
  double best = time_batch(turn, step) / turn;  // also opens connections and touches memory
  for (int batch = 0; batch < kBatches; ++batch) {
    const int turns = static_cast<int>(std::min(seconds_ / kBatches / best / turn, 1e5)) + 1;
    best = std::min(best, time_batch(turns * turn, step) / (turns * turn));
  }
  if (rank == 0) std::printf("%s/%d %.4f\n", name.c_str(), bytes, best * 1e6);
  std::fflush(stdout);
}

void require(bool is_right, const char* what) {
  if (is_right) return;
  std::fprintf(stderr, "calls: wrong: %s\n", what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

void abort_on_error(MPI_Win win) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Win_create_errhandler(on_error, &handler);
  MPI_Win_set_errhandler(win, handler);
  MPI_Errhandler_free(&handler);
}

int main(int argc, char** argv) {
  const std::string family = argc > 3 ? argv[3] : "";
  int level = 0;
  MPI_Init_thread(&argc, &argv, family == "threads" ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE,
                  &level);
  const Timer timer(argc > 1 ? argv[1] : ".*", argc > 2 ? std::stod(argv[2]) : 0.1);
  if (timer.size < 2) {
    std::fputs("calls: needs at least 2 ranks\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  if (family.empty() || family == "collectives") time_collectives(timer);
  if (family.empty() || family == "messages") time_messages(timer);
  if (family.empty()) time_windows(timer), time_files(timer);
  if (family == "threads") time_threads(timer);
  for (const char* kind : {"allocated", "shared", "created", "dynamic"}) {
    if (family == kind) time_operations(timer, kind);
  }
  MPI_Finalize();
}
