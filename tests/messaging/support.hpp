// What the messaging tests share: patterned buffers, and short forms of common calls.
#pragma once

#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

#include <cstdint>
#include <vector>

#include "harness/program.hpp"

namespace test {

inline const MPI_Comm world = MPI_COMM_WORLD;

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

}  // namespace test
