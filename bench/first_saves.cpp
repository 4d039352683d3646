// Times the first saves of new names in a job that has aged.
//
//   mpiexec -n 128 --machines 32 --spare-machines 31 first_saves 1080 0 32
//   mpiexec -n 6 --machines 3 first_saves 0 72000
//
// The arguments are how many machines are first replaced, one by one, how many names are saved,
// and how many machines the job has.
// `tidelock` must be on the path, and the machines on this host.
#include <mpi-ext.h>
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr int kSaves = 101;
constexpr unsigned kSecondsToRest = 6;

std::array<long, 128> state;

void tool(const std::string& arguments) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe,cert-env33-c)
  if (std::system(("tidelock " + arguments + " >/dev/null").c_str()) != 0)
    MPI_Abort(MPI_COMM_WORLD, 2);
}

// All ranks are on machine 0.
void replace_machines(int machines, int count) {
  std::vector<int> spare;
  for (int id = 1; id < machines; ++id) spare.push_back(id);
  std::minstd_rand random(count);
  for (int id = machines; id < machines + count; ++id) {
    tool("add");
    int& victim = spare.at(random() % spare.size());
    tool("fault kill --machine " + std::to_string(victim));
    victim = id;
  }
  sleep(kSecondsToRest);
}

void time_saves(const char* when, MPI_Win win) {
  std::vector<double> times;
  for (int i = 0; i < kSaves; ++i) {
    const std::string name = when + std::to_string(i);
    const double began = MPI_Wtime();
    if (MPIX_Win_checkpoint(win, name.c_str(), i) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 1);
    MPI_Count step = -1;
    times.push_back(MPI_Wtime() - began);
    if (MPIX_Win_restore(win, name.c_str(), &step) != MPI_SUCCESS || step != i)
      MPI_Abort(MPI_COMM_WORLD, 1);
  }
  std::ranges::sort(times);
  std::printf("%s: median %.2f ms, slowest %.2f ms\n", when, 1e3 * times[kSaves / 2],
              1e3 * times.back());
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int replaced = argc > 1 ? std::atoi(argv[1]) : 0;
  const int names = argc > 2 ? std::atoi(argv[2]) : 0;
  const int machines = argc > 3 ? std::atoi(argv[3]) : 32;
  int rank = 0, ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_create(state.data(), sizeof state, 1, MPI_INFO_NULL, MPI_COMM_SELF, &win);
  state.fill(rank + 1);
  if (rank == 0) time_saves("new", win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && replaced > 0) replace_machines(machines, replaced);
  for (int i = rank; i < names; i += ranks) {
    const std::string name = "member-" + std::to_string(i);
    if (MPIX_Win_checkpoint(win, name.c_str(), 1) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) time_saves("aged", win);
  int all = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &all);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
