// How much long puts delay short epochs. On every machine but the first, even ranks put 8 bytes to
// rank 0 under a lock, once a millisecond. Odd ranks first rest, and then make long puts to rank 1,
// in another window. Last they do so alone.
// Usage: mpiexec -n N --machines M beside_puts [KiB for each put] [seconds]
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <vector>

namespace {

int me = 0;
int ranks = 0;

// Returns how long the epoch took.
double put(std::span<const char> bytes, int lock, int target, MPI_Aint place, MPI_Win win) {
  const int count = static_cast<int>(bytes.size());
  const double start = MPI_Wtime();
  MPI_Win_lock(lock, target, 0, win);
  MPI_Put(bytes.data(), count, MPI_BYTE, target, place, count, MPI_BYTE, win);
  MPI_Win_unlock(target, win);
  return MPI_Wtime() - start;
}

void report(const char* label, const std::vector<double>& own, double rate) {
  const int count = static_cast<int>(own.size());
  std::vector<int> counts(ranks);
  std::vector<int> starts(ranks + 1);
  MPI_Allgather(&count, 1, MPI_INT, counts.data(), 1, MPI_INT, MPI_COMM_WORLD);
  std::partial_sum(counts.begin(), counts.end(), starts.begin() + 1);
  std::vector<double> all(std::max(starts.back(), 1));
  MPI_Gatherv(own.data(), count, MPI_DOUBLE, all.data(), counts.data(), starts.data(), MPI_DOUBLE,
              0, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &rate, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (me != 0) return;
  std::ranges::sort(all);
  std::printf("%s: median %.0f us, slowest 1%% %.0f us, puts %.0f MB/s\n", label,
              1e6 * all[all.size() / 2], 1e6 * all[all.size() * 99 / 100], rate / 1e6);
}

std::vector<char> noise(std::size_t bytes, int seed) {
  std::vector<char> made(bytes);
  std::ranges::generate(made, std::mt19937(seed));
  return made;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm machine = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  int each = 0;
  MPI_Comm_size(machine, &each);
  const MPI_Aint bytes = (argc > 1 ? std::stol(argv[1]) : 1024) << 10;
  const double seconds = argc > 2 ? std::stod(argv[2]) : 2;
  const bool is_short = me % 2 == 0;
  char* base = nullptr;
  MPI_Win small = MPI_WIN_NULL;
  MPI_Win large = MPI_WIN_NULL;
  MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &small);
  MPI_Win_allocate(me == 1 ? bytes * ranks : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &large);
  // Each put takes another part of it, or a link would send only what has changed.
  const std::vector<char> data = noise(2 * bytes, me);
  MPI_Aint shift = 0;
  const auto put_long = [&] {
    put(std::span(data).subspan(shift, bytes), MPI_LOCK_SHARED, 1, me * bytes, large);
    shift = (shift + 8) % bytes;
  };
  const auto run = [&](const char* label, bool has_short, bool has_long) {
    std::vector<double> times;
    double sent = 0;
    MPI_Barrier(MPI_COMM_WORLD);
    const double start = MPI_Wtime();
    while (MPI_Wtime() < start + seconds) {
      if (me < each || !(is_short ? has_short : has_long)) {
        usleep(10'000);
      } else if (is_short) {
        times.push_back(put(std::span(data).first(8), MPI_LOCK_EXCLUSIVE, 0, 0, small));
        usleep(1000);
      } else {
        put_long();
        sent += static_cast<double>(bytes);
      }
    }
    report(label, times, sent / (MPI_Wtime() - start));
  };
  run("epochs alone", true, false);
  run("both", true, true);
  run("puts alone", false, true);
  shift = 0;
  if (me >= each && !is_short) put_long();
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock(MPI_LOCK_SHARED, me, 0, large);
  bool is_right = true;
  for (int from = each | 1; me == 1 && from < ranks; from += 2)
    is_right &= std::ranges::equal(std::span(base + from * bytes, bytes), noise(bytes, from));
  MPI_Win_unlock(me, large);
  if (!is_right) std::printf("the puts have left wrong data\n");
  MPI_Win_free(&small);
  MPI_Win_free(&large);
  MPI_Finalize();
  return is_right ? 0 : 1;
}
