// What an open report costs the writers of its target. Rank 0 has three windows, and the last rank
// dies holding two: one with a word written, and one with every other word. The ranks from `first`
// on then write to each window in turn.
// Usage: mpiexec -n N --machines M reports [MiB] [first] [seconds for each figure]
#include <mpi-ext.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <functional>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr int kRounds = 5;
constexpr int kColumn = 2048;  // words
constexpr int kScattered = 1024;
constexpr int kLogged = 20'000;

struct Load {
  const char* name;
  std::function<void(MPI_Win)> operations;
  int puts = 1;
};

void check(int code) {
  if (code != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 1);
}

MPI_Datatype spaced_words(MPI_Aint count, MPI_Aint stride) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector_c(count, 1, stride, MPI_INT64_T, &type);
  MPI_Type_commit(&type);
  return type;
}

void die_writing(const std::array<MPI_Win, 3>& windows, MPI_Aint words) {
  const std::vector<std::int64_t> values(words / 2);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, windows[1]);
  MPI_Put(values.data(), 1, MPI_INT64_T, 0, words / 2, 1, MPI_INT64_T, windows[1]);
  MPI_Win_flush_local(0, windows[1]);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, windows[2]);
  MPI_Put_c(values.data(), words / 2, MPI_INT64_T, 0, 0, 1, spaced_words(words / 2, 2), windows[2]);
  MPI_Win_flush_local(0, windows[2]);
  raise(SIGKILL);
}

void epoch(const std::function<void(MPI_Win)>& operations, MPI_Win win) {
  check(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win));
  operations(win);
  check(MPI_Win_unlock(0, win));
}

// Epochs a second, of all the writers.
double rate_of(const std::function<void(MPI_Win)>& operations, MPI_Win win, double seconds,
               bool writes, MPI_Comm live) {
  double epochs = 0;
  MPI_Barrier(live);
  const double start = MPI_Wtime();
  for (; writes && MPI_Wtime() - start < seconds; ++epochs) epoch(operations, win);
  double rate = writes ? epochs / (MPI_Wtime() - start) : 0;
  MPI_Allreduce(MPI_IN_PLACE, &rate, 1, MPI_DOUBLE, MPI_SUM, live);
  return rate;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const MPI_Aint words = (argc > 1 ? std::stol(argv[1]) : 256) << 17;
  const int first = argc > 2 ? std::stoi(argv[2]) : 1;
  const bool writes = me >= first;
  const double seconds = argc > 3 ? std::stod(argv[3]) : 0.2;

  std::array<MPI_Win, 3> windows{};
  for (MPI_Win& win : windows) {
    std::int64_t* base = nullptr;
    check(MPI_Win_allocate(me == 0 ? 8 * words : 0, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win));
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    std::fill_n(base, me == 0 ? words : 0, 0);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == ranks - 1) die_writing(windows, words);
  MPI_Comm live = MPI_COMM_NULL;
  MPIX_Comm_shrink(MPI_COMM_WORLD, &live);
  for (int i = 0; i < 3; ++i) {
    int count = 0;
    check(MPIX_Win_reclaim_count(windows.at(i), 0, &count));
    check(count == std::min(i, 1) ? MPI_SUCCESS : MPI_ERR_OTHER);
  }

  std::mt19937_64 random(std::random_device{}());
  const std::vector<std::int64_t> values(kColumn, 1);
  const MPI_Datatype column = spaced_words(kColumn, 512);
  const auto put = [&](MPI_Win win, int count, MPI_Aint places, MPI_Datatype type) {
    const auto at = static_cast<MPI_Aint>(random() % places);
    MPI_Put(values.data(), count, MPI_INT64_T, 0, at, type == column ? 1 : count, type, win);
  };
  const std::vector<Load> loads{
      {"one word", [&](MPI_Win win) { put(win, 1, words, MPI_INT64_T); }},
      {"a row", [&](MPI_Win win) { put(win, kColumn, words - kColumn, MPI_INT64_T); }},
      {"one of 8 columns", [&](MPI_Win win) { put(win, kColumn, 8, column); }},
      {"any column", [&](MPI_Win win) { put(win, kColumn, words - 512L * kColumn, column); }},
      {"1,024 scattered words",
       [&](MPI_Win win) {
         for (int i = 0; i < kScattered; ++i) put(win, 1, words, MPI_INT64_T);
       },
       kScattered}};
  if (me == 0)
    std::printf("%-22s %14s %18s %18s\n", "Each epoch", "epochs/s", "one word open",
                "half of all open");
  for (const auto& [name, operations, puts] : loads) {
    // Until the target's log is full of this load, writes pay for the last one, or for nothing.
    for (MPI_Win win : windows) {
      for (int i = 0; writes && i <= kLogged / puts / (ranks - 1 - first); ++i)
        epoch(operations, win);
    }
    std::array<std::array<double, kRounds>, 3> rates{};
    for (int round = 0; round < kRounds; ++round) {
      for (int i = 0; i < 3; ++i) {
        rates.at(i).at(round) = rate_of(operations, windows.at(i), seconds, writes, live);
      }
    }
    for (auto& each : rates) std::ranges::sort(each);
    const auto median = [&](int i) { return rates.at(i)[kRounds / 2]; };
    if (me != 0) continue;
    std::printf("%-22s %14.0f %18.2f %18.2f\n", name, median(0), median(1) / median(0),
                median(2) / median(0));
  }
  for (MPI_Win& win : windows) MPI_Win_free(&win);
  MPI_Finalize();
}
