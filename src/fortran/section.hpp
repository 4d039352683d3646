// Array sections, such as a(i, :), as the buffers of the modules' calls.
#pragma once

#include <mpi.h>

#include <vector>

#include "fortran/array.hpp"
#include "fortran/convert.hpp"

namespace tidelock::fortran {

inline void* buffer_address(const Array* array) { return buffer_address(array->base()); }

inline int peers_unless_in_place(const int* comm, const Array* sendbuf) {
  return peers_unless_in_place(comm, sendbuf->base());
}

// A committed datatype for the first `count` items of a strided array. It is MPI_DATATYPE_NULL if
// the array holds fewer, if its elements are not whole numbers of items, or if items interleave.
MPI_Datatype strided_datatype(const Array* array, MPI_Count count, MPI_Datatype item);

// The count and datatype to give C for a buffer, whether it is strided or not.
template <class Count>
class Section {
 public:
  Section(const Array* array, Count count, MPI_Datatype datatype)
      : strided_(count > 0 && datatype != MPI_DATATYPE_NULL && !array->contiguous()),
        count_(count),
        datatype_(datatype) {
    if (strided_) whole_ = strided_datatype(array, count, datatype);
  }
  ~Section() {
    if (described()) PMPI_Type_free(&whole_);
  }
  Section(const Section&) = delete;
  Section& operator=(const Section&) = delete;

  // Whether the datatype steps over the section's gaps.
  bool described() const { return whole_ != MPI_DATATYPE_NULL; }
  bool usable() const { return !strided_ || described(); }
  Count count() const { return described() ? 1 : count_; }
  MPI_Datatype datatype() const { return described() ? whole_ : datatype_; }

 private:
  bool strided_;
  Count count_;
  MPI_Datatype datatype_;
  MPI_Datatype whole_ = MPI_DATATYPE_NULL;
};

// The buffer of a blocking call: the array itself if it is `usable`, or else a packed copy.
// Only what the call changed is stored back, since other ranks may be writing the rest.
class Packed {
 public:
  enum Use : std::uint8_t { kRead, kWritten };

  Packed(const Array* array, bool usable, Use use) : array_(array) {
    if (!usable) pack(use);
  }
  ~Packed() {
    if (!before_.empty()) store_changes();
  }
  Packed(const Packed&) = delete;
  Packed& operator=(const Packed&) = delete;

  void* get() { return packed_.empty() ? buffer_address(array_) : packed_.data(); }

 private:
  void pack(Use use);
  void store_changes() const;

  const Array* array_;
  std::vector<std::byte> packed_;
  std::vector<std::byte> before_;
};

// Says why a buffer cannot be used, and raises MPI_ERR_BUFFER.
[[gnu::cold]] int refuse(const char* routine, const char* name, const Array* array, MPI_Comm owner);
[[gnu::cold]] int refuse(const char* routine, const char* name, const Array* array, MPI_Win owner);
[[gnu::cold]] int refuse(const char* routine, const char* name, const Array* array, MPI_File owner);

}  // namespace tidelock::fortran
