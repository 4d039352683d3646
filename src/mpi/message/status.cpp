// Reading and writing statuses.
#include "mpi/message/status.hpp"

#include "mpi/binding/api.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::api {

using namespace mpi;

void Get_count(const MPI_Status* status, MPI_Datatype datatype, MPI_Count* count) {
  const std::int64_t bytes = status_bytes(deref(status, "status"));
  const std::int64_t size = any_datatype_of(datatype).size;
  if (size == 0) {
    *count = bytes == 0 ? 0 : MPI_UNDEFINED;
  } else {
    *count = bytes % size == 0 ? bytes / size : std::int64_t{MPI_UNDEFINED};
  }
}

void Get_elements(const MPI_Status* status, MPI_Datatype datatype, MPI_Count* count) {
  *count = elements_in(any_datatype_of(datatype), status_bytes(deref(status, "status")));
}

void Status_set_elements(MPI_Status* status, MPI_Datatype datatype, MPI_Count count) {
  check_count(count);
  set_status_bytes(deref(status, "status"), bytes_in(any_datatype_of(datatype), count));
}

void Test_cancelled(const MPI_Status* status, int* flag) {
  *flag = status_cancelled(deref(status, "status"));
}

void Status_set_cancelled(MPI_Status* status, int flag) {
  set_status_cancelled(deref(status, "status"), flag != 0);
}

void Status_get_source(const MPI_Status* status, int* source) {
  *source = deref(status, "status").MPI_SOURCE;
}

void Status_get_tag(const MPI_Status* status, int* tag) { *tag = deref(status, "status").MPI_TAG; }

void Status_get_error(const MPI_Status* status, int* err) {
  *err = deref(status, "status").MPI_ERROR;
}

void Status_set_source(MPI_Status* status, int source) {
  deref(status, "status").MPI_SOURCE = source;
}

void Status_set_tag(MPI_Status* status, int tag) { deref(status, "status").MPI_TAG = tag; }

void Status_set_error(MPI_Status* status, int err) { deref(status, "status").MPI_ERROR = err; }

}  // namespace tidelock::api
