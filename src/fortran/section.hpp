// Array sections, such as a(i, :), as the buffers of the modules' calls that finish later.
#pragma once

#include <ISO_Fortran_binding.h>
#include <mpi.h>

#include "fortran/convert.hpp"

namespace tidelock::fortran {

inline void* buffer_address(const CFI_cdesc_t* array) { return buffer_address(array->base_addr); }

inline int peers_unless_in_place(const int* comm, const CFI_cdesc_t* sendbuf) {
  return peers_unless_in_place(comm, sendbuf->base_addr);
}

inline bool contiguous(const CFI_cdesc_t* array) {
  auto next = static_cast<CFI_index_t>(array->elem_len);
  bool dense = true;
  for (int i = 0; i < array->rank; ++i) {
    const CFI_dim_t& dimension = array->dim[i];
    if (dimension.extent == 0) return true;
    dense = dense && (dimension.extent == 1 || dimension.sm == next);
    next *= dimension.extent;
  }
  return dense;
}

// A committed datatype for the first `count` items of a strided array. It is MPI_DATATYPE_NULL if
// the array holds fewer, if its elements are not whole numbers of items, or if items interleave.
MPI_Datatype strided_datatype(const CFI_cdesc_t* array, MPI_Count count, MPI_Datatype item);

// The count and datatype to give C for a buffer, whether it is strided or not.
template <class Count>
class Section {
 public:
  Section(const CFI_cdesc_t* array, Count count, MPI_Datatype datatype)
      : strided_(count > 0 && !contiguous(array)),
        count_(strided_ ? 1 : count),
        datatype_(strided_ ? strided_datatype(array, count, datatype) : datatype) {}
  ~Section() {
    if (strided_ && usable()) free_datatype(datatype_);
  }
  Section(const Section&) = delete;
  Section& operator=(const Section&) = delete;

  bool usable() const { return !strided_ || datatype_ != MPI_DATATYPE_NULL; }
  Count count() const { return count_; }
  MPI_Datatype datatype() const { return datatype_; }

 private:
  static void free_datatype(MPI_Datatype datatype) { PMPI_Type_free(&datatype); }

  bool strided_;
  Count count_;
  MPI_Datatype datatype_;
};

// Says why a buffer cannot be used, and raises MPI_ERR_BUFFER.
[[gnu::cold]] int refuse_section(const char* routine, const char* buffer, MPI_Comm owner);
[[gnu::cold]] int refuse_section(const char* routine, const char* buffer, MPI_Win owner);
[[gnu::cold]] int refuse_section(const char* routine, const char* buffer, MPI_File owner);

}  // namespace tidelock::fortran
