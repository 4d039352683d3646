// The MPIX_State_ calls.
#include "mpi/binding/api.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/state/offers.hpp"
#include "mpi/state/reading.hpp"
#include "mpi/state/state_call.hpp"
#include "mpi/state/stopping.hpp"

namespace tidelock::api {

using namespace mpi;  // NOLINT(google-build-using-namespace)

void State_protect(const char* label, void* buf, MPI_Count count, MPI_Datatype type) {
  const std::size_t length = label == nullptr ? 0 : strnlen(label, state::kLongestLabel + 1);
  if (length == 0 || length > state::kLongestLabel)
    throw Error(MPI_ERR_ARG, "a label has 1 to {} bytes", state::kLongestLabel);
  state::enlist();
  if (type == MPI_DATATYPE_NULL) return state::unprotect({label, length});
  state::protect({label, length}, buf, count, datatype_of(type));
}

void State_restore(MPI_Comm comm, const char* name, MPI_Count* step) {
  Comm& members = intracomm_of(comm);
  const state::Restored restored = state::restore(members, name);
  *step = restored.step;
  checkpoint::note_restore(checkpoint::Name::of(name));
  state::note_joint_call(members, name, restored.age);
}

void State_offer(MPI_Comm comm, const char* name, MPI_Count step) {
  state::offer(intracomm_of(comm), name, step);
}

void State_save(MPI_Comm comm, const char* name, MPI_Count step) {
  Comm& members = intracomm_of(comm);
  state::StateCall(members, {.task = checkpoint::Task::kSave, .step = step}).run(name);
  state::note_joint_call(members, name, 0s);
}

void State_read(const char* name, int rank, const char* label, MPI_Count offset, void* buf,
                MPI_Count* bytes, MPI_Count* step) {
  if (label == nullptr) throw Error(MPI_ERR_ARG, "label is a null pointer");
  if (rank < 0) throw Error(MPI_ERR_ARG, "rank {} is negative", rank);
  if (offset < 0) throw Error(MPI_ERR_ARG, "offset {} is negative", offset);
  check_count(*bytes);
  if (buf == nullptr && *bytes > 0) throw Error(MPI_ERR_BUFFER, "buf is a null pointer");
  state::enlist();
  const state::Read read =
      state::read_array(checkpoint::checked_name(name), rank, label, offset,
                        {static_cast<std::byte*>(buf), static_cast<std::size_t>(*bytes)});
  *bytes = read.bytes;
  *step = read.step;
}

}  // namespace tidelock::api
