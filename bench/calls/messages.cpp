// Point-to-point messages between the first and last ranks, and datatypes.
#include <array>
#include <vector>

#include "timer.hpp"

namespace {

void round_trip(const Timer& timer, void* buffer, int count, MPI_Datatype type) {
  if (timer.rank == 0) MPI_Send(buffer, count, type, timer.partner, 0, MPI_COMM_WORLD);
  MPI_Recv(buffer, count, type, timer.partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (timer.rank != 0) MPI_Send(buffer, count, type, timer.partner, 0, MPI_COMM_WORLD);
}

// Each side sends the other a burst of messages.
void time_bursts(const Timer& timer, int bytes) {
  constexpr int kBurst = 16;
  std::vector<char> memory(static_cast<std::size_t>(bytes) * 2 * kBurst);
  std::array<MPI_Request, 2 * std::size_t{kBurst}> requests{};
  const auto post = [&](auto receive, auto send) {
    for (std::size_t i = 0; i < kBurst; ++i) {
      receive(&memory[i * bytes], bytes, MPI_BYTE, timer.partner, 0, MPI_COMM_WORLD, &requests[i]);
    }
    for (std::size_t i = kBurst; i < requests.size(); ++i) {
      send(&memory[i * bytes], bytes, MPI_BYTE, timer.partner, 0, MPI_COMM_WORLD, &requests[i]);
    }
  };
  timer.time("isend_x16", bytes, [&](int) {
    post(MPI_Irecv, MPI_Isend);
    MPI_Waitall(2 * kBurst, requests.data(), MPI_STATUSES_IGNORE);
  });
  post(MPI_Recv_init, MPI_Send_init);
  timer.time("send_init_x16", bytes, [&](int) {
    MPI_Startall(2 * kBurst, requests.data());
    MPI_Waitall(2 * kBurst, requests.data(), MPI_STATUSES_IGNORE);
  });
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

// Every fourth double.
void time_columns(const Timer& timer, int bytes) {
  std::vector<double> grid(bytes / 2);
  std::vector<char> packed(bytes);
  MPI_Datatype column = MPI_DATATYPE_NULL;
  const auto create = [&] {
    MPI_Type_vector(bytes / 8, 1, 4, MPI_DOUBLE, &column);
    MPI_Type_commit(&column);
  };
  timer.time("type_vector", bytes, [&](int) {
    create();
    MPI_Type_free(&column);
  });
  create();
  timer.time("pack_vector", bytes, [&](int) {
    int position = 0;
    MPI_Pack(grid.data(), 1, column, packed.data(), bytes, &position, MPI_COMM_WORLD);
  });
  timer.time("round_trip_vector", bytes, [&](int) { round_trip(timer, grid.data(), 1, column); });
  MPI_Type_free(&column);
}

}  // namespace

void time_messages(const Timer& timer) {
  for (const int bytes : {8, 16 << 10, 1 << 20}) {
    std::vector<char> buffer(bytes);
    timer.time("round_trip", bytes,
               [&](int) { round_trip(timer, buffer.data(), bytes, MPI_BYTE); });
    std::vector<char> copy(bytes);
    timer.time("sendrecv_self", bytes, [&](int) {
      MPI_Sendrecv(buffer.data(), bytes, MPI_BYTE, timer.rank, 0, copy.data(), bytes, MPI_BYTE,
                   timer.rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    });
  }
  timer.time("iprobe", 0, [&](int) {
    int found = 0;
    MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    require(found == 0, "iprobe");
  });
  for (const int bytes : {8, 128 << 10}) time_bursts(timer, bytes);
  for (const int bytes : {512, 1 << 20}) time_columns(timer, bytes);
}
