// What the engines spend on each save, when all ranks save in the background again and again. Every
// fourth save has a new name, and a small one replaces the old name, as in examples/ensemble.
// Usage: mpiexec -n N --machines M background_saves [MiB for each rank] [saves] [seconds of rest]
#include <mpi-ext.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <random>
#include <span>
#include <string>

namespace {

// The minor faults and processor seconds of the process that started this rank, which is its
// engine.
std::array<double, 2> engine_use() {
  std::ifstream stat("/proc/" + std::to_string(getppid()) + "/stat");
  std::array<std::string, 15> fields;
  for (std::string& field : fields) stat >> field;
  const auto ticks = static_cast<double>(sysconf(_SC_CLK_TCK));
  return {std::stod(fields[9]), (std::stod(fields[13]) + std::stod(fields[14])) / ticks};
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  const auto bytes = static_cast<MPI_Aint>((argc > 1 ? std::stod(argv[1]) : 3) * (1 << 20));
  const int saves = argc > 2 ? std::stoi(argv[2]) : 7;
  const auto rest = static_cast<useconds_t>((argc > 3 ? std::stod(argv[3]) : 3) * 1e6);
  std::uint64_t* words = nullptr;
  std::uint64_t* outcome = nullptr;
  MPI_Win state = MPI_WIN_NULL;
  MPI_Win small = MPI_WIN_NULL;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_SELF, &words, &state);
  MPI_Win_allocate(sizeof *outcome, 1, MPI_INFO_NULL, MPI_COMM_SELF, &outcome, &small);
  std::mt19937_64 random(std::random_device{}());
  for (int step = 0; step < saves; ++step) {
    const std::string name = std::to_string(me) + "-" + std::to_string(step / 4);
    for (std::uint64_t& word : std::span(words, bytes / sizeof *words)) word = random();
    MPI_Barrier(MPI_COMM_WORLD);
    const auto [faults, seconds] = me == 0 ? engine_use() : std::array<double, 2>{};
    MPI_Barrier(MPI_COMM_WORLD);
    const double start = MPI_Wtime();
    MPI_Request request = MPI_REQUEST_NULL;
    MPIX_Win_icheckpoint(state, name.c_str(), step, &request);
    MPI_Barrier(MPI_COMM_WORLD);
    const double captured = MPI_Wtime();
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    const double saved = MPI_Wtime();
    if (step % 4 == 3) MPIX_Win_checkpoint(small, name.c_str(), step);
    usleep(rest);
    if (me != 0) continue;
    const auto after = engine_use();
    std::printf(
        "save %d: captured in %4.0f ms, saved in %4.0f ms; one engine had %6.0f faults in %4.0f ms "
        "of processor time\n",
        step, 1e3 * (captured - start), 1e3 * (saved - start), after[0] - faults,
        1e3 * (after[1] - seconds));
  }
  MPI_Win_free(&state);
  MPI_Win_free(&small);
  MPI_Finalize();
}
