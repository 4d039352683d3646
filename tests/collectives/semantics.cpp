// What the models do not show: waiting, overlap, equal bits, huge counts and misuse.
#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <cstring>
#include <string>
#include <thread>

#include "collectives/cases.hpp"
#include "harness/program.hpp"

using namespace test;

namespace {

// Whoever is late, nobody leaves before it has come. All stand-in machines share one clock.
CASE(late_members) {
  for (int late = 0; late < ranks; ++late) {
    if (me == late) usleep(3000);
    double came = now();
    CHECK_MPI(IN_FORM(static_cast<Form>(late % 3), Barrier, Ibarrier, MPI_COMM_WORLD));
    const double left = now();
    MPI_Bcast(&came, 1, MPI_DOUBLE, late, MPI_COMM_WORLD);
    CHECK(left >= came);
  }
}

// Sums whose rounding depends on their order. Prints a digest, to compare runs.
CASE(equal_bits) {
  std::mt19937_64 random(me);
  std::size_t digest = 0;
  for (const int count : {1, 100, 3000, 50000}) {
    std::vector<double> values(count);
    for (double& value : values) {
      value = std::ldexp(static_cast<double>(random()), static_cast<int>(random() % 20));
    }
    usleep(getpid() % 7 * 300);
    MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    std::vector<double> first = values;
    MPI_Bcast(first.data(), count, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    CHECK(first == values);
    const std::string_view bits(reinterpret_cast<char*>(values.data()), count * sizeof(double));
    digest = digest * 31 + std::hash<std::string_view>()(bits);
  }
  if (me == 0) printf("digest %zx\n", digest);
}

// Many at once, with their handles and arrays gone, advanced by a call that knows nothing of them.
CASE(overlap) {
  constexpr int kCalls = 40;
  MPI_Comm comm;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  std::vector<std::vector<Item>> values(kCalls);
  std::vector<MPI_Request> requests(kCalls);
  for (int i = 0; i < kCalls; ++i) {
    values[i].assign(1 + i * 500, me + i);
    MPI_Op op;
    MPI_Op_create(
        [](void* in, void* inout, int* count, MPI_Datatype*) {
          for (int k = 0; k < *count; ++k)
            static_cast<Item*>(inout)[k] += static_cast<Item*>(in)[k];
        },
        1, &op);
    MPI_Datatype type;
    MPI_Type_dup(MPI_UINT64_T, &type);
    MPI_Iallreduce(MPI_IN_PLACE, values[i].data(), 1 + i * 500, type, op, comm, &requests[i]);
    MPI_Type_free(&type);
    MPI_Op_free(&op);
  }
  MPI_Comm_free(&comm);
  if (me == 0) MPI_Recv(nullptr, 0, MPI_INT, ranks - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Waitall(kCalls, requests.data(), MPI_STATUSES_IGNORE);
  if (me == ranks - 1) MPI_Send(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  for (int i = 0; i < kCalls; ++i) {
    CHECK(values[i] == std::vector<Item>(1 + i * 500, ranks * (ranks - 1) / 2 + ranks * i));
  }
}

// Each run reads the buffers afresh, and ranks may start requests in different orders.
CASE(persistent) {
  int mine = 0;
  int sum = 0;
  std::vector<int> all(ranks);
  std::array<MPI_Request, 2> requests{};
  MPI_Allreduce_init(&mine, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &requests[0]);
  MPI_Allgather_init(&mine, 1, MPI_INT, all.data(), 1, MPI_INT, MPI_COMM_WORLD, MPI_INFO_NULL,
                     &requests[1]);
  for (int run = 0; run < 50; ++run) {
    mine = me * run;
    MPI_Start(&requests[me % 2]);
    MPI_Start(&requests[1 - me % 2]);
    MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
    CHECK_EQ(sum, ranks * (ranks - 1) / 2 * run);
    for (int other = 0; other < ranks; ++other) CHECK_EQ(all[other], other * run);
  }
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

CASE(threads) {
  std::array<MPI_Comm, 3> comms{};
  for (MPI_Comm& comm : comms) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  std::vector<std::jthread> workers;
  workers.reserve(comms.size());
  for (MPI_Comm comm : comms) {
    workers.emplace_back([comm, seed = workers.size() * 1000] {
      for (std::size_t i = 0; i < 6 * Case::kNames.size(); ++i) {
        CHECK_MPI(Case(comm, 0, seed + i, 10000).run(i % Case::kNames.size()));
      }
    });
  }
}

// Long enough to be reduced a piece at a time.
CASE(long_vectors) {
  for (std::size_t index = 0; index < Case::kNames.size(); ++index) {
    const std::string_view name = Case::kNames[index];
    if (!name.ends_with("reduce") && !name.ends_with("scan")) continue;
    for (int seed = 0; seed < 3; ++seed) {
      CHECK_MPI(Case(MPI_COMM_WORLD, 0, 3 * index + seed, 0).with_count(530001).run(index));
    }
  }
}

// More than 2^31 items.
CASE(huge) {
  constexpr MPI_Count kCount = (MPI_Count{1} << 31) + 12345;
  auto* bytes = static_cast<std::uint8_t*>(
      mmap(nullptr, kCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  CHECK(bytes != MAP_FAILED);
  madvise(bytes, kCount, MADV_HUGEPAGE);
  const std::array<MPI_Count, 3> places = {0, kCount / 2, kCount - 1};
  for (const MPI_Count place : places) bytes[place] = me + 1;
  CHECK_MPI(MPI_Allreduce_c(MPI_IN_PLACE, bytes, kCount, MPI_UINT8_T, MPI_SUM, MPI_COMM_WORLD));
  for (const MPI_Count place : places) CHECK_EQ(bytes[place], ranks * (ranks + 1) / 2);
  CHECK_EQ(bytes[kCount - 2], 0);
}

CASE(bad_arguments) {
  MPI_Comm world = MPI_COMM_WORLD;
  std::vector<int> in(ranks, 7);
  std::vector<int> out(ranks, 9);
  std::vector<int> negative(ranks, -1);
  int* a = in.data();
  int* b = out.data();
  CHECK_CLASS(MPI_Barrier(MPI_COMM_NULL), MPI_ERR_COMM);
  CHECK_CLASS(MPI_Bcast(b, 1, MPI_INT, ranks, world), MPI_ERR_ROOT);
  CHECK_CLASS(MPI_Bcast(b, 1, MPI_INT, MPI_ROOT, world), MPI_ERR_ROOT);
  CHECK_CLASS(MPI_Bcast(b, -1, MPI_INT, 0, world), MPI_ERR_COUNT);
  CHECK_CLASS(MPI_Bcast(b, 1, MPI_DATATYPE_NULL, 0, world), MPI_ERR_TYPE);
  CHECK_CLASS(MPI_Bcast(nullptr, 1, MPI_INT, 0, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Allreduce(a, b, 1, MPI_INT, MPI_OP_NULL, world), MPI_ERR_OP);
  CHECK_CLASS(MPI_Allreduce(a, b, 1, MPI_FLOAT, MPI_BAND, world), MPI_ERR_OP);
  CHECK_CLASS(MPI_Allreduce(b, b, 1, MPI_INT, MPI_SUM, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Allreduce(a, MPI_IN_PLACE, 1, MPI_INT, MPI_SUM, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Allgather(b + me, 1, MPI_INT, b, 1, MPI_INT, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Alltoall(b, 1, MPI_INT, b, 1, MPI_INT, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Alltoall(a, 1, MPI_INT, MPI_IN_PLACE, 1, MPI_INT, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Allgatherv(a, 1, MPI_INT, b, nullptr, a, MPI_INT, world), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Allgatherv(a, 1, MPI_INT, b, negative.data(), a, MPI_INT, world), MPI_ERR_COUNT);
  CHECK_CLASS(MPI_Reduce_scatter(a, b, negative.data(), MPI_INT, MPI_SUM, world), MPI_ERR_COUNT);
  CHECK_CLASS(MPI_Allgather_c(a, 1, MPI_INT, b, INT64_MAX / 2, MPI_INT, world), MPI_ERR_COUNT);
  CHECK_CLASS(MPI_Neighbor_allgather(a, 1, MPI_INT, b, 1, MPI_INT, world), MPI_ERR_TOPOLOGY);
  CHECK(out == std::vector<int>(ranks, 9));
}

// One rank's count is off. It gets an error, nobody gets wrong data, and the next call works.
CASE(disagreement) {
  for (int odd_one = 1; odd_one < ranks; ++odd_one) {
    const int count = me == odd_one ? 3 + odd_one % 2 * 2 : 4;
    std::vector<int> values(5, me == 0 ? 1 : 0);
    int code = MPI_Bcast(values.data(), count, MPI_INT, 0, MPI_COMM_WORLD);
    if (me == odd_one) CHECK_CLASS(code, count < 4 ? MPI_ERR_TRUNCATE : MPI_ERR_COUNT);
    CHECK(code != MPI_SUCCESS || std::count(values.begin(), values.begin() + 4, 1) == 4);

    code = MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    CHECK(code != MPI_SUCCESS);
    CHECK_MPI(Case(MPI_COMM_WORLD, 0, odd_one, 100).run(2));
  }
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
