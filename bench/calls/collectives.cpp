// Collectives, called back to back. Rooted ones take each rank as the root in turn.
#include <vector>

#include "timer.hpp"

namespace {

// `bytes` is the size of the vector.
void time_vectors(const Timer& timer, int bytes) {
  MPI_Comm world = MPI_COMM_WORLD;
  const int count = bytes / 8;
  std::vector<double> inputs(count, 1.0);
  std::vector<double> outputs(count);
  double* in = inputs.data();
  double* out = outputs.data();
  timer.time("bcast", bytes,
             [&](int i) { MPI_Bcast(in, count, MPI_DOUBLE, i % timer.size, world); });
  timer.time("reduce", bytes, [&](int i) {
    MPI_Reduce(in, out, count, MPI_DOUBLE, MPI_SUM, i % timer.size, world);
  });
  timer.time("allreduce", bytes,
             [&](int) { MPI_Allreduce(in, out, count, MPI_DOUBLE, MPI_SUM, world); });
  MPI_Request request = MPI_REQUEST_NULL;
  timer.time("iallreduce", bytes, [&](int) {
    MPI_Iallreduce(in, out, count, MPI_DOUBLE, MPI_SUM, world, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  });
  MPI_Allreduce_init(in, out, count, MPI_DOUBLE, MPI_SUM, world, MPI_INFO_NULL, &request);
  timer.time("allreduce_init", bytes, [&](int) {
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  });
  MPI_Request_free(&request);
  timer.time("scan", bytes, [&](int) { MPI_Scan(in, out, count, MPI_DOUBLE, MPI_SUM, world); });
}

// `bytes` is the size of each rank's block.
void time_blocks(const Timer& timer, int bytes, MPI_Comm ring) {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Datatype type = MPI_DOUBLE;
  const int n = bytes / 8;
  std::vector<double> inputs(static_cast<std::size_t>(n) * timer.size, 1.0);
  std::vector<double> outputs(inputs.size());
  double* in = inputs.data();
  double* out = outputs.data();
  const std::vector<int> counts(timer.size, n);
  std::vector<int> starts(timer.size);
  for (int rank = 0; rank < timer.size; ++rank) starts[rank] = rank * n;

  timer.time("gather", bytes,
             [&](int i) { MPI_Gather(in, n, type, out, n, type, i % timer.size, world); });
  timer.time("gatherv", bytes, [&](int i) {
    MPI_Gatherv(in, n, type, out, counts.data(), starts.data(), type, i % timer.size, world);
  });
  timer.time("scatter", bytes,
             [&](int i) { MPI_Scatter(in, n, type, out, n, type, i % timer.size, world); });
  timer.time("allgather", bytes, [&](int) { MPI_Allgather(in, n, type, out, n, type, world); });
  timer.time("alltoall", bytes, [&](int) { MPI_Alltoall(in, n, type, out, n, type, world); });
  timer.time("reduce_scatter", bytes,
             [&](int) { MPI_Reduce_scatter(in, out, counts.data(), type, MPI_SUM, world); });
  timer.time("neighbor_alltoall", bytes,
             [&](int) { MPI_Neighbor_alltoall(in, n, type, out, n, type, ring); });
}

}  // namespace

void time_collectives(const Timer& timer) {
  timer.time("barrier", 0, [](int) { MPI_Barrier(MPI_COMM_WORLD); });
  for (const int bytes : {8, 16 << 10, 1 << 20}) time_vectors(timer, bytes);
  MPI_Comm ring = MPI_COMM_NULL;
  const int periodic = 1;
  MPI_Cart_create(MPI_COMM_WORLD, 1, &timer.size, &periodic, 0, &ring);
  for (const int bytes : {8, 128 << 10}) time_blocks(timer, bytes, ring);
  MPI_Comm_free(&ring);
  timer.time("comm_split", 0, [&](int) {
    MPI_Comm half = MPI_COMM_NULL;
    MPI_Comm_split(MPI_COMM_WORLD, timer.rank % 2, 0, &half);
    MPI_Comm_free(&half);
  });
}
