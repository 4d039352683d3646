// What the messaging tests share: a main() that runs one named case, and patterned buffers.
#pragma once

#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <vector>

#include "harness/check.h"

inline int me = 0;
inline int ranks = 0;
inline char** arguments = nullptr;  // those after the case's name
inline const MPI_Comm world = MPI_COMM_WORLD;

struct Case {
  std::string_view name;
  void (*run)();
};
#define CASE(function) (Case{#function, function})

// Runs the case that the first argument names, or every case if there is none.
inline int run_cases(int argc, char** argv, std::initializer_list<Case> cases,
                     int threads = MPI_THREAD_SINGLE) {
  int provided = 0;
  MPI_Init_thread(&argc, &argv, threads, &provided);
  CHECK(provided >= threads);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_rank(world, &me);
  MPI_Comm_size(world, &ranks);
  arguments = argv + 2;
  bool ran = false;
  for (const Case& one : cases) {
    if (argc > 1 && one.name != argv[1]) continue;
    one.run();
    if (argc == 1) CHECK_MPI(MPI_Barrier(world));
    ran = true;
  }
  CHECK(ran);
  CHECK_MPI(MPI_Finalize());
  printf("rank %d passed\n", me);
  return 0;
}

inline std::vector<std::uint8_t> pattern(std::size_t bytes, unsigned seed) {
  std::vector<std::uint8_t> data(bytes);
  for (std::size_t i = 0; i < bytes; ++i) data[i] = (i + seed) * 2654435761U >> 13;
  return data;
}

inline int count_of(const MPI_Status& status, MPI_Datatype type = MPI_BYTE) {
  int count = 0;
  CHECK_MPI(MPI_Get_count(&status, type, &count));
  return count;
}

inline int size_of(MPI_Comm comm) {
  int size = 0;
  CHECK_MPI(MPI_Comm_size(comm, &size));
  return size;
}

inline int rank_in(MPI_Comm comm) {
  int rank = 0;
  CHECK_MPI(MPI_Comm_rank(comm, &rank));
  return rank;
}

// The world ranks of a group, which it frees.
inline std::vector<int> world_ranks(MPI_Group group) {
  int size = 0;
  MPI_Group everyone;
  MPI_Comm_group(world, &everyone);
  MPI_Group_size(group, &size);
  std::vector<int> members(size);
  for (int i = 0; i < size; ++i) MPI_Group_translate_ranks(group, 1, &i, everyone, &members[i]);
  MPI_Group_free(&everyone);
  MPI_Group_free(&group);
  return members;
}

inline std::vector<int> members_of(MPI_Comm comm) {
  MPI_Group group;
  CHECK_MPI(MPI_Comm_group(comm, &group));
  return world_ranks(group);
}

inline void tell(int rank) { CHECK_MPI(MPI_Send(nullptr, 0, MPI_BYTE, rank, 999, world)); }
inline void hear(int rank) {
  CHECK_MPI(MPI_Recv(nullptr, 0, MPI_BYTE, rank, 999, world, MPI_STATUS_IGNORE));
}
