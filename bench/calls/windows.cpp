// One-sided calls in each kind of synchronization and window. Rank 0 is the origin and the last
// rank the target, except that everybody takes part in a fence.
#include <vector>

#include "timer.hpp"

namespace {

constexpr int kMostBytes = 1 << 20;

void time_active_target(const Timer& timer, MPI_Win win, char* data, int bytes) {
  const int next = (timer.rank + 1) % timer.size;
  MPI_Win_fence(0, win);
  timer.time("put_fence", bytes, [&](int) {
    MPI_Put(data, bytes, MPI_BYTE, next, 0, bytes, MPI_BYTE, win);
    MPI_Win_fence(0, win);
  });
  MPI_Win_fence(MPI_MODE_NOSUCCEED, win);

  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group partner = MPI_GROUP_NULL;
  MPI_Win_get_group(win, &world);
  const bool takes_part = timer.partner != MPI_PROC_NULL;
  MPI_Group_incl(world, 1, takes_part ? &timer.partner : &timer.rank, &partner);
  timer.time("put_post_start", bytes, [&](int) {
    if (!takes_part) return;
    MPI_Win_post(partner, 0, win);
    MPI_Win_start(partner, 0, win);
    MPI_Put(data, bytes, MPI_BYTE, timer.partner, 0, bytes, MPI_BYTE, win);
    MPI_Win_complete(win);
    MPI_Win_wait(win);
  });
  MPI_Group_free(&partner);
  MPI_Group_free(&world);
}

void time_requests(const Timer& timer, MPI_Win win, char* data, int bytes) {
  const int target = timer.size - 1;
  const int count = bytes / 8;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Win_lock_all(0, win);
  timer.time("rget_wait", bytes, [&](int) {
    if (timer.rank != 0) return;
    MPI_Rget(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, win, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  });
  timer.time("raccumulate_flush", bytes, [&](int) {
    if (timer.rank != 0) return;
    MPI_Raccumulate(data, count, MPI_DOUBLE, target, 0, count, MPI_DOUBLE, MPI_SUM, win, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Win_flush(target, win);
  });
  MPI_Win_unlock_all(win);
}

void time_dynamic(const Timer& timer, char* data, int bytes) {
  const int target = timer.size - 1;
  std::vector<char> memory(bytes);
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_attach(win, memory.data(), bytes);
  MPI_Aint address = 0;
  MPI_Get_address(memory.data(), &address);
  MPI_Bcast(&address, 1, MPI_AINT, target, MPI_COMM_WORLD);
  timer.time("dynamic_lock_put", bytes, [&](int) {
    if (timer.rank != 0) return;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    MPI_Put(data, bytes, MPI_BYTE, target, address, bytes, MPI_BYTE, win);
    MPI_Win_unlock(target, win);
  });
  MPI_Win_detach(win, memory.data());
  MPI_Win_free(&win);
}

// Each rank stores into its own segment, and reads its neighbour's after a barrier.
void time_shared(const Timer& timer) {
  MPI_Comm machine = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  volatile long* mine = nullptr;
  volatile long* first = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_allocate_shared(64, 1, MPI_INFO_NULL, machine, static_cast<void*>(&mine), &win);
  MPI_Aint size = 0;
  int unit = 0;
  MPI_Win_shared_query(win, 0, &size, &unit, static_cast<void*>(&first));
  MPI_Win_lock_all(MPI_MODE_NOCHECK, win);
  timer.time("shared_store_sync", 8, [&](int i) {
    mine[i % 2] = i;
    MPI_Win_sync(win);
    MPI_Barrier(machine);
    MPI_Win_sync(win);
    if (first[i % 2] != i) MPI_Abort(MPI_COMM_WORLD, 1);
  });
  MPI_Win_unlock_all(win);
  MPI_Win_free(&win);
  MPI_Comm_free(&machine);
}

}  // namespace

void time_windows(const Timer& timer) {
  std::vector<char> data(kMostBytes);
  void* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  timer.time("win_allocate_free", 4096, [&](int) {
    MPI_Win_allocate(4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &win);
    MPI_Win_free(&win);
  });
  MPI_Win_allocate(kMostBytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &win);
  for (const int bytes : {8, kMostBytes}) {
    time_active_target(timer, win, data.data(), bytes);
    time_requests(timer, win, data.data(), bytes);
    time_dynamic(timer, data.data(), bytes);
  }
  MPI_Win_free(&win);
  time_shared(timer);
}
