// What must work among the ranks of a communicator, whichever worlds they are of. All is
// collective.
#pragma once

#include <csignal>

#include "harness/window.hpp"

namespace test {

inline int rank_in(MPI_Comm comm) {
  int rank = 0;
  CHECK_MPI(MPI_Comm_rank(comm, &rank));
  return rank;
}

inline int size_of(MPI_Comm comm) {
  int size = 0;
  CHECK_MPI(MPI_Comm_size(comm, &size));
  return size;
}

inline void exercise_messages(MPI_Comm comm, int count) {
  const int rank = rank_in(comm);
  const int size = size_of(comm);
  const std::vector<int> mine(count, rank);
  std::vector<int> got(count);
  for (int distance = 0; distance < size; ++distance) {
    MPI_Status status;
    CHECK_MPI(MPI_Sendrecv(mine.data(), count, MPI_INT, (rank + distance) % size, distance,
                           got.data(), count, MPI_INT, MPI_ANY_SOURCE, distance, comm, &status));
    CHECK_EQ(status.MPI_SOURCE, (rank + size - distance) % size);
    CHECK_EQ(std::ranges::count(got, status.MPI_SOURCE), count);
  }
  for (int round = 0; round < (count == 1 ? 40 : 2); ++round) {  // enough to get a shared buffer
    CHECK_MPI(MPI_Allreduce(mine.data(), got.data(), count, MPI_INT, MPI_SUM, comm));
    CHECK_EQ(std::ranges::count(got, size * (size - 1) / 2), count);
  }
}

inline void exercise_window(MPI_Comm comm, const std::string& flavour) {
  const int size = size_of(comm);
  Window window(4096, flavour, comm);
  const auto add_to_all = [&] {
    for (int target = 0; target < size; ++target) CHECK_MPI(window.add(target, 0, 1));
  };
  for (int target = 0; target < size * 3; ++target) {
    window.hold(target % size);
    CHECK_MPI(window.put(target % size, 0, window.read(target % size, 0) + 1));
    CHECK_MPI(window.unlock(target % size));
  }
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  add_to_all();
  CHECK_MPI(MPI_Win_unlock_all(window.win));
  CHECK_MPI(MPI_Barrier(comm));
  CHECK_MPI(MPI_Win_fence(0, window.win));
  add_to_all();
  CHECK_MPI(MPI_Win_fence(0, window.win));
  CHECK_EQ(window.peek(0), 5 * size);
}

inline void exercise_file(MPI_Comm comm) {
  const int rank = rank_in(comm);
  MPI_File file = MPI_FILE_NULL;
  CHECK_MPI(MPI_File_open(comm, "shared",
                          MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL,
                          &file));
  CHECK_MPI(MPI_File_set_atomicity(file, 1));
  CHECK_MPI(MPI_File_write_ordered(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_Barrier(comm));
  std::vector<int> all(size_of(comm));
  CHECK_MPI(MPI_File_read_at_all(file, 0, all.data(), size_of(comm), MPI_INT, MPI_STATUS_IGNORE));
  for (int other = 0; other < size_of(comm); ++other) CHECK_EQ(all[other], other);
  CHECK_MPI(MPI_File_close(&file));
}

// It restores what any earlier members have saved.
inline void exercise_checkpoint(MPI_Comm comm) {
  const std::string name = "of " + std::to_string(size_of(comm));
  const Window window(4096, "allocate", comm);
  MPI_Count step = 0;
  const bool exists = std::ifstream(name).good();
  CHECK_CLASS(MPIX_Win_restore(window.win, name.c_str(), &step),
              exists ? MPI_SUCCESS : MPIX_ERR_NO_CHECKPOINT);
  CHECK_EQ(window.peek(0), step * (rank_in(comm) + 1));
  *reinterpret_cast<Cell*>(window.base) += rank_in(comm) + 1;
  CHECK_MPI(MPIX_Win_checkpoint(window.win, name.c_str(), step + 1));
  std::ofstream{name};
}

inline void exercise(MPI_Comm comm) {
  for (const int count : {1, 3000, 200'000}) exercise_messages(comm, count);
  for (const char* flavour : {"allocate", "malloc", "alloc_mem", "dynamic"}) {
    exercise_window(comm, flavour);
  }
  MPI_Comm neighbours = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &neighbours));
  exercise_window(neighbours, "shared");
  CHECK_MPI(MPI_Comm_free(&neighbours));
  exercise_file(comm);
  exercise_checkpoint(comm);
}

// The holder dies with one write acknowledged and another not.
inline void lose_holder(MPI_Comm comm, int holder, int target) {
  Window window(4096, "allocate", comm);
  int flag = 1;
  CHECK_MPI(MPIX_Comm_agree(comm, &flag));
  if (rank_in(comm) == holder) {
    window.hold(target);
    CHECK_MPI(window.put(target, 0, getpid()));
    CHECK_MPI(window.flush(target));
    CHECK_MPI(window.put(target, 2, 7));
    while (true) sleep_for(1);
  }
  if (rank_in(comm) == target) {
    while (window.peek(2) != 7) sleep_for(0.002);
    kill(static_cast<pid_t>(window.peek(0)), SIGKILL);
  }
  CHECK_CLASS(MPIX_Comm_agree(comm, &flag), MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(window.write_epoch(target, 1, 1), MPIX_ERR_LOCK_RECLAIMED);
  const std::vector<Report> reports = window.reports(target);
  CHECK_EQ(reports.size(), 1);
  CHECK_EQ(reports[0].origin, holder);
  CHECK_EQ(reports[0].cause, MPIX_RECLAIM_FAILED);
  CHECK((reports[0].ranges == Ranges{{2 * kCell, kCell, 0}}));
  CHECK_CLASS(window.write_epoch(holder, 1, 1), MPIX_ERR_PROC_FAILED);
}

}  // namespace test
