// The pointer that a file's ranks share. It lives in a hidden file beside the real one, made at its
// first use, so that it outlives any rank and costs nothing otherwise.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <string>

namespace tidelock::mpi::file {

class SharedPointer {
 public:
  SharedPointer() = default;
  SharedPointer(const std::string& beside, std::uint64_t token, MPI_Offset start);

  // Returns where it was.
  MPI_Offset advance(MPI_Offset etypes) const;
  MPI_Offset get() const { return advance(0); }
  // Each view has a pointer of its own, so that setting a view needs no communication.
  void next_view();
  void remove() const;

 private:
  std::string path_;
  std::int64_t slot_ = 0;
  MPI_Offset start_ = 0;
};

}  // namespace tidelock::mpi::file
