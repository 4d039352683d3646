// What saves of a large state cost when all of it changes: the pause, the time until they are safe,
// a restore, and the peak memory of one machine over its ranks' state. Every restore is checked.
// Usage: mpiexec -n N --machines M large_state [MiB for each rank] [saves] [noise|smooth|FILE]
// A FILE has big-endian 8-byte numbers, as MITgcm's restart files do, and is repeated.
#include <endian.h>
#include <mpi-ext.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <random>
#include <string>
#include <vector>

namespace {

// Of the process that started this rank, which is its engine.
double engine_peak_bytes() {
  std::ifstream status("/proc/" + std::to_string(getppid()) + "/status");
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  double kib = 0;
  status >> kib;
  return kib * 1024;
}

// Far longer than a codec looks back.
std::vector<double> pattern_of(const std::string& kind) {
  std::vector<double> values;
  std::mt19937_64 random(std::random_device{}());
  for (int i = 0; i < 1 << 20 && (kind == "noise" || kind == "smooth"); ++i) {
    const auto [row, column] = std::div(i, 1024);
    values.push_back(kind == "noise" ? std::bit_cast<double>(random() & ~(std::uint64_t{1} << 62))
                                     : 2 + std::sin(column * 1e-3) * std::cos(row * 1e-3));
  }
  std::ifstream file(kind, std::ios::binary);
  for (std::uint64_t word = 0; file.read(reinterpret_cast<char*>(&word), sizeof word);)
    values.push_back(std::bit_cast<double>(be64toh(word)));
  if (values.empty()) MPI_Abort(MPI_COMM_WORLD, 2);
  return values;
}

void fill(std::vector<double>& state, const std::vector<double>& pattern, int step) {
  for (std::size_t i = 0; i < state.size(); ++i)
    state[i] = pattern[i % pattern.size()] * (1 + step * 1e-3);
}

template <class Action>
double milliseconds(Action action) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  action();
  MPI_Barrier(MPI_COMM_WORLD);
  return 1e3 * (MPI_Wtime() - start);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me = 0;
  int neighbours = 0;
  MPI_Comm machine = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_size(machine, &neighbours);
  const auto bytes = static_cast<MPI_Aint>((argc > 1 ? std::stod(argv[1]) : 64) * (1 << 20));
  const int saves = argc > 2 ? std::stoi(argv[2]) : 4;
  const std::vector<double> pattern = pattern_of(argc > 3 ? argv[3] : "noise");
  std::vector<double> state(bytes / sizeof(double));
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_create(state.data(), bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  for (int step = 0; step < saves; ++step) {
    fill(state, pattern, step);
    MPI_Request request = MPI_REQUEST_NULL;
    const double pause = milliseconds([&] { MPIX_Win_icheckpoint(win, "state", step, &request); });
    const double rest = milliseconds([&] { MPI_Wait(&request, MPI_STATUS_IGNORE); });
    const double same = milliseconds([&] { MPIX_Win_checkpoint(win, "state", step); });
    std::ranges::fill(state, 1);
    MPI_Count found = -1;
    const double restore = milliseconds([&] { MPIX_Win_restore(win, "state", &found); });
    for (std::size_t i = 0; i < state.size(); ++i) {
      if (state[i] != pattern[i % pattern.size()] * (1 + step * 1e-3)) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    if (me != 0) continue;
    std::printf(
        "save %d: pause %.0f ms, safe after %.0f, unchanged %.0f, restore %.0f; peak %.2f\n", step,
        pause, pause + rest, same, restore,
        1 + engine_peak_bytes() / static_cast<double>(neighbours * bytes));
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
