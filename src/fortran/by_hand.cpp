// Queries whose results differ in Fortran, and the routines that only Fortran has.
#include "fortran/by_hand.hpp"

#include <climits>

#include "fortran/section.hpp"

namespace tidelock::fortran::by_hand {

int Comm_get_attr(MPI_Comm comm, int keyval, MPI_Aint* value, int* flag) {
  const int code = PMPI_Comm_get_attr(comm, keyval, value, flag);
  const bool predefined =
      (keyval >= MPI_TAG_UB && keyval <= MPI_UNIVERSE_SIZE) || keyval == MPIX_FT;
  if (code != MPI_SUCCESS || *flag == 0) return code;
  *value = predefined ? *to_c<int*>(*value) : tidelock_attribute_to_integer(attribute(*value));
  return code;
}

int Type_get_attr(MPI_Datatype type, int keyval, MPI_Aint* value, int* flag) {
  const int code = PMPI_Type_get_attr(type, keyval, value, flag);
  if (code == MPI_SUCCESS && *flag != 0) *value = tidelock_attribute_to_integer(attribute(*value));
  return code;
}

int Win_get_attr(MPI_Win win, int keyval, MPI_Aint* value, int* flag) {
  const int code = PMPI_Win_get_attr(win, keyval, value, flag);
  if (code != MPI_SUCCESS || *flag == 0) return code;
  if (keyval == MPI_WIN_SIZE) {
    *value = *to_c<MPI_Aint*>(*value);
  } else if (keyval >= MPI_WIN_DISP_UNIT && keyval <= MPI_WIN_MODEL) {
    *value = *to_c<int*>(*value);
  } else {
    *value = tidelock_attribute_to_integer(attribute(*value));
  }
  return code;
}

int Attr_get(MPI_Comm comm, int keyval, int* value, int* flag) {
  MPI_Aint wide = *value;
  const int code = Comm_get_attr(comm, keyval, &wide, flag);
  *value = static_cast<int>(wide);
  return code;
}

int Info_get_string(MPI_Info info, const char* key, int* buflen, char* value, int* flag) {
  int with_null = *buflen > 0 && *buflen < INT_MAX ? *buflen + 1 : *buflen;
  const int code = PMPI_Info_get_string(info, key, &with_null, value, flag);
  if (code == MPI_SUCCESS && *flag != 0) *buflen = with_null - 1;
  return code;
}

int Address(const void* location, MPI_Aint* address) {
  const int code = PMPI_Get_address(location, address);
  *address = static_cast<int>(*address);
  return code;
}

}  // namespace tidelock::fortran::by_hand

extern "C" {

void mpi_sizeof_f08ts_(const tidelock::fortran::Array* variable, int* size, int* ierror) {
  *size = static_cast<int>(variable->element_bytes());
  tidelock::fortran::finish(ierror, MPI_SUCCESS);
}

// Its whole effect is that the caller's compiler cannot see that it has none.
void mpi_f_sync_reg_(void* /*buffer*/) {}

void pmpi_pcontrol_(const int* level) { PMPI_Pcontrol(*level); }
[[gnu::weak]] void mpi_pcontrol_(const int* level) { MPI_Pcontrol(*level); }
}
