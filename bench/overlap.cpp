// Times long transfers that go on while ranks compute, and test only now and then.
// overlap [MIB [STEP_MS]], on two machines or more. Each line gives the time until all ranks are
// done when they only wait, and when they compute in steps, with the share of their arithmetic that
// they got done meanwhile.
#include <mpi.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <vector>

namespace {

int rank = 0;
int size = 0;
std::vector<std::uint64_t> field;
std::uint64_t turn = 0;
bool is_right = true;

// Returns how much it has done.
double compute(double seconds) {
  double units = 0;
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end; ++units) {
    volatile double value = 1;
    for (int i = 0; i < 1000; ++i) value = value * 1.0001;
  }
  return units;
}

struct Timing {
  double seconds = 0;
  double rate = 0;  // of the arithmetic
};

// `begin` starts this rank's part, and returns whether it gets rank 0's field.
Timing time(const std::function<bool(MPI_Request*)>& begin, double step) {
  ++turn;
  for (std::size_t i = 0; i < field.size(); ++i) field[i] = rank == 0 ? i * turn : 0;
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  MPI_Request request = MPI_REQUEST_NULL;
  const bool receives = begin(&request);
  double units = 0;
  if (step == 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int done = 0; request != MPI_REQUEST_NULL; MPI_Test(&request, &done, MPI_STATUS_IGNORE)) {
    units += compute(step);
  }
  Timing timing{MPI_Wtime() - began};
  timing.rate = units / timing.seconds;
  MPI_Allreduce(MPI_IN_PLACE, &timing, 2, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  for (std::size_t i = 0; receives && i < field.size(); ++i) is_right &= field[i] == i * turn;
  return timing;
}

bool send(MPI_Request* request) {
  const int count = static_cast<int>(field.size());
  if (rank == 0) MPI_Isend(field.data(), count, MPI_UINT64_T, size - 1, 0, MPI_COMM_WORLD, request);
  if (rank == size - 1) MPI_Irecv(field.data(), count, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, request);
  return rank == size - 1;
}

bool broadcast(MPI_Request* request) {
  MPI_Ibcast(field.data(), static_cast<int>(field.size()), MPI_UINT64_T, 0, MPI_COMM_WORLD,
             request);
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  field.resize((argc > 1 ? std::atol(argv[1]) : 64) << 17);
  const double step = (argc > 2 ? std::atof(argv[2]) : 50) / 1000;
  const double full_rate = compute(0.1) / 0.1;
  const auto report = [&](const char* name, bool (*begin)(MPI_Request*), bool computes) {
    time(begin, 0);
    const Timing waiting = time(begin, 0);
    const Timing computing = time(begin, computes ? step : 0);
    if (rank != 0) return;
    std::printf("%-24s waiting %7.1f ms, computing %7.1f ms at %3.0f%%\n", name,
                1e3 * waiting.seconds, 1e3 * computing.seconds, 100 * computing.rate / full_rate);
  };
  report("send, sender computes", send, rank == 0);
  report("send, receiver computes", send, rank != 0);
  report("send, both compute", send, true);
  report("bcast, root computes", broadcast, rank == 0);
  report("bcast, all compute", broadcast, true);
  if (!is_right) std::printf("rank %d got wrong data\n", rank);
  MPI_Finalize();
  return is_right ? 0 : 1;
}
