// The fields that the library keeps in the private part of an MPI_Status.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <cstring>

namespace tidelock::mpi {

inline constexpr MPI_Status kEmptyStatus{MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_SUCCESS, {}};
inline constexpr MPI_Status kProcNullStatus{MPI_PROC_NULL, MPI_ANY_TAG, MPI_SUCCESS, {}};

inline std::int64_t status_bytes(const MPI_Status& status) {
  std::int64_t bytes = 0;
  std::memcpy(&bytes, status.MPI_internal, sizeof bytes);
  return bytes;
}
inline void set_status_bytes(MPI_Status& status, std::int64_t bytes) {
  std::memcpy(status.MPI_internal, &bytes, sizeof bytes);
}

inline bool status_cancelled(const MPI_Status& status) { return status.MPI_internal[2] != 0; }
inline void set_status_cancelled(MPI_Status& status, bool cancelled) {
  status.MPI_internal[2] = cancelled ? 1 : 0;
}

// Fills a status argument, which may be MPI_STATUS_IGNORE. The standard leaves MPI_ERROR alone.
inline void copy_status(MPI_Status* out, const MPI_Status& status) {
  if (out == MPI_STATUS_IGNORE) return;
  const int error = out->MPI_ERROR;
  *out = status;
  out->MPI_ERROR = error;
}

}  // namespace tidelock::mpi
