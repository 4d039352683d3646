// For an MPI other than Tidelock. The queue is a window on rank 0, with a counter and the results.
#include "mpi.hpp"

#ifndef TIDELOCK

#include <cstdint>

#include "recovery/folder.hpp"
#include "recovery/repair.hpp"
#include "recovery/state.hpp"

namespace {

MPI_Win queue = MPI_WIN_NULL;
int result_size = 0;
bool has_had_last = false;

MPI_Aint place_of(MPI_Count task) { return sizeof(std::int64_t) + task * result_size; }

void open_queue(MPI_Count tasks) {
  const bool is_host = ensemble::rank_in(MPI_COMM_WORLD) == 0;
  std::int64_t* counter = nullptr;
  const MPI_Aint bytes = is_host ? (place_of(tasks) + 63) / 64 * 64 : 0;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &counter, &queue);
  if (is_host) ensemble::epoch(queue, 0, [&] { *counter = 0; });
  MPI_Barrier(MPI_COMM_WORLD);
}

MPI_Count draw(MPI_Comm comm) {
  const std::int64_t one = 1;
  std::int64_t ticket = 0;
  const auto add = [&] { MPI_Fetch_and_op(&one, &ticket, MPI_INT64_T, 0, 0, MPI_SUM, queue); };
  if (ensemble::rank_in(comm) == 0) ensemble::epoch(queue, 0, add);
  MPI_Bcast(&ticket, 1, MPI_INT64_T, 0, comm);
  return ticket;
}

}  // namespace

void MPIX_Team_info(int* team, int* teams, int* attempt) { *team = 0, *teams = *attempt = 1; }

// The last task goes to the group of the queue's host.
void MPIX_Queue_take(MPI_Comm comm, const char*, MPI_Count tasks, int result_bytes,
                     MPI_Count* task) {
  result_size = result_bytes;
  if (queue == MPI_WIN_NULL) open_queue(tasks);
  if (!has_had_last) {
    if (*task = draw(comm); *task < tasks) return;
    MPI_Barrier(MPI_COMM_WORLD);
    int first = ensemble::rank_in(MPI_COMM_WORLD);
    MPI_Bcast(&first, 1, MPI_INT, 0, comm);
    *task = MPIX_TASK_LAST;
    if (has_had_last = first == 0; has_had_last) return;
  }
  MPI_Win_free(&queue);
  *task = MPIX_TASK_NONE;
}

// A member that was passed over ends the answer, so no later one need be drawn.
void MPIX_Queue_done(MPI_Comm comm, const char*, MPI_Count task, const void* result) {
  if (ensemble::rank_in(comm) != 0) return;
  const std::int64_t beyond_all = std::int64_t{1} << 32;
  ensemble::epoch(queue, 0, [&] {
    if (static_cast<const ensemble::Outcome*>(result)->is_passed_over())
      MPI_Accumulate(&beyond_all, 1, MPI_INT64_T, 0, 0, 1, MPI_INT64_T, MPI_SUM, queue);
    MPI_Put(result, result_size, MPI_BYTE, 0, place_of(task), result_size, MPI_BYTE, queue);
  });
}

void MPIX_Queue_result(const char*, MPI_Count task, void* result, int* is_done) {
  ensemble::epoch(queue, 0, [&] {
    MPI_Get(result, result_size, MPI_BYTE, 0, place_of(task), result_size, MPI_BYTE, queue);
  });
  *is_done = 1;
}

namespace ensemble {

void see_through(const Window&, int, int, const Body&) {}
int State::restore(MPI_Comm) { return 0; }
Folder open_folder(const Options&) { return Folder::kOurs; }
std::optional<Outcome> read_old_outcome(MPI_Comm, int) { return {}; }
int read_old_tile(MPI_Comm, int, const Coast&, Tile&, Progress&) { return 0; }

}  // namespace ensemble

#endif
