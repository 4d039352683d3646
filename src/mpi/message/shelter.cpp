#include "mpi/message/shelter.hpp"

#include "mpi/core/phase.hpp"
#include "mpi/message/request.hpp"

// Null unless the process holds an interpreter.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] int Py_IsInitialized();

namespace tidelock::mpi::message {

void shelter_requests() {
  if (&Py_IsInitialized == nullptr || phase != Phase::kRunning) return;
  if (!std::exchange(any_unsheltered, false)) return;
  mpi::detail::requests.for_each([](MPI_Request, Request& request) { request.shelter(); });
}

}  // namespace tidelock::mpi::message
