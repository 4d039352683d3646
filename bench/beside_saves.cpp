// How much saves delay short epochs. Even ranks put 8 bytes under a lock, once a millisecond, to
// the rank that is half the job away. Odd ranks first rest, and then save in the background, one
// save after another. They change their state only before that, so that the engines alone are at
// work. Usage: mpiexec -n N --machines M beside_saves [MiB for each rank] [seconds]
// [noise|smooth|FILE]
#include <mpi-ext.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "fields.hpp"

namespace {

void time_epochs(MPI_Comm comm, MPI_Win win, int target, double until, const char* label) {
  std::vector<double> own;
  for (; MPI_Wtime() < until; usleep(1000)) {
    const double start = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    MPI_Put(&start, 1, MPI_DOUBLE, target, 0, 1, MPI_DOUBLE, win);
    MPI_Win_unlock(target, win);
    own.push_back(MPI_Wtime() - start);
  }
  std::ranges::sort(own);
  std::array figures{own[own.size() / 2], own[own.size() * 99 / 100]};
  MPI_Allreduce(MPI_IN_PLACE, figures.data(), 2, MPI_DOUBLE, MPI_SUM, comm);
  int me = 0;
  int ranks = 0;
  MPI_Comm_rank(comm, &me);
  MPI_Comm_size(comm, &ranks);
  if (me == 0) {
    std::printf("%s: median %.0f us, slowest 1%% %.0f us\n", label, 1e6 * figures[0] / ranks,
                1e6 * figures[1] / ranks);
  }
}

// Two windows take turns under one name, so that everything changes.
void keep_saving(MPI_Comm comm, const std::array<MPI_Win, 2>& windows, double until) {
  const double start = MPI_Wtime();
  int saves = 0;
  for (int goes_on = 1; goes_on != 0; ++saves) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPIX_Win_icheckpoint(windows.at(saves % 2), "state", saves, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    goes_on = MPI_Wtime() < until ? 1 : 0;
    MPI_Bcast(&goes_on, 1, MPI_INT, 0, comm);
  }
  int me = 0;
  MPI_Comm_rank(comm, &me);
  if (me == 0) std::printf("%d saves of %.0f ms\n", saves, 1e3 * (MPI_Wtime() - start) / saves);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me = 0;
  int ranks = 0;
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_split(MPI_COMM_WORLD, me % 2, me, &half);
  MPI_Comm_size(half, &ranks);
  const bool saves = me % 2 == 1;
  const auto bytes = static_cast<MPI_Aint>((argc > 1 ? std::stod(argv[1]) : 32) * (1 << 20));
  const double seconds = argc > 2 ? std::stod(argv[2]) : 3;
  const Fields fields(argc > 3 ? argv[3] : "noise", me);
  std::array<MPI_Win, 2> windows{};
  for (MPI_Count step = 0; MPI_Win & win : windows) {
    const MPI_Aint size = saves ? bytes : 8;
    double* cells = nullptr;
    MPI_Win_allocate(size, 1, MPI_INFO_NULL, half, &cells, &win);
    fields.fill({cells, size / sizeof(double)}, step++);
  }
  for (const bool is_calm : {true, false}) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double until = MPI_Wtime() + seconds;
    if (!saves) {
      time_epochs(half, windows[0], (me / 2 + ranks / 2) % ranks, until,
                  is_calm ? "alone" : "beside saves");
    } else if (is_calm) {
      usleep(static_cast<useconds_t>(seconds * 1e6));
    } else {
      keep_saving(half, windows, until);
    }
  }
  for (MPI_Win& win : windows) MPI_Win_free(&win);
  MPI_Finalize();
}
