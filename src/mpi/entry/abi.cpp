// What a program may ask about the ABI, and statuses in other languages.
#include <cstring>
#include <string>

#include "mpi/binding/api.hpp"
#include "mpi/core/error.hpp"
#include "mpi/core/info.hpp"

namespace tidelock::api {
namespace {

// The standard lets only the first caller describe Fortran, and the library was that caller.
[[noreturn]] void refuse_other_fortran() {
  throw mpi::Error(MPI_ERR_ABI, "the Fortran types are already set, to gfortran's defaults");
}

}  // namespace

void Abi_get_version(int* abi_major, int* abi_minor) {
  *abi_major = MPI_ABI_VERSION;
  *abi_minor = MPI_ABI_SUBVERSION;
}

void Abi_get_info(MPI_Info* info) {
  mpi::Info sizes;
  sizes.set("mpi_aint_size", std::to_string(sizeof(MPI_Aint)));
  sizes.set("mpi_count_size", std::to_string(sizeof(MPI_Count)));
  sizes.set("mpi_offset_size", std::to_string(sizeof(MPI_Offset)));
  *info = mpi::new_handle(std::move(sizes));
}

void Abi_get_fortran_info(MPI_Info* info) {
  mpi::Info types;
  for (const std::string name : {"logical", "integer", "real"}) {
    types.set("mpi_" + name + "_size", "4");
  }
  types.set("mpi_double_precision_size", "8");
  for (const std::string name :
       {"logical1", "logical2", "logical4", "logical8", "logical16", "integer1", "integer2",
        "integer4", "integer8", "integer16", "real2", "real4", "real8", "real16", "complex4",
        "complex8", "complex16", "complex32", "double_complex"}) {
    types.set("mpi_" + name + "_supported", "true");
  }
  *info = mpi::new_handle(std::move(types));
}

void Abi_get_fortran_booleans(int logical_size, void* logical_true, void* logical_false,
                              int* is_set) {
  if (logical_size < 1 || logical_size > 16 || (logical_size & (logical_size - 1)) != 0) {
    throw mpi::Error(MPI_ERR_ARG, "no LOGICAL has {} bytes", logical_size);
  }
  std::memset(logical_false, 0, logical_size);
  std::memset(logical_true, 0, logical_size);
  *static_cast<char*>(logical_true) = 1;
  *is_set = 1;
}

void Abi_set_fortran_info(MPI_Info /*info*/) { refuse_other_fortran(); }

void Abi_set_fortran_booleans(int /*logical_size*/, void* /*logical_true*/,
                              void* /*logical_false*/) {
  refuse_other_fortran();
}

// A status has one layout in every language.
static_assert(sizeof(MPI_Status) == MPI_F_STATUS_SIZE * sizeof(int));

void Status_c2f(const MPI_Status* c_status, int* f_status) {
  std::memmove(f_status, c_status, sizeof(MPI_Status));
}

void Status_f2c(const int* f_status, MPI_Status* c_status) {
  std::memmove(c_status, f_status, sizeof(MPI_Status));
}

void Status_copy(const MPI_Status* c_status, MPI_Status* f08_status) { *f08_status = *c_status; }

}  // namespace tidelock::api
