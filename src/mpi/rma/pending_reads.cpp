#include "mpi/rma/pending_reads.hpp"

#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

void await_pending_reads() {
  // By id, since another thread may free a window during the wait.
  std::vector<wire::EpochId> reading;
  windows.for_each([&](MPI_Win, const Window& window) {
    for (const Access* access : window.opened) {
      if (access->has_pending_reads()) reading.push_back(access->id());
    }
  });
  for (const wire::EpochId epoch : reading) {
    port::hurry();
    port::wait_until([&] {
      const Access* access = Access::of(epoch);
      return access == nullptr || !access->has_pending_reads();
    });
  }
}

}  // namespace tidelock::mpi::rma
