#include "mpi/file/assurance.hpp"

#include <mpi-ext.h>

#include <thread>

#include "base/clock.hpp"
#include "mpi/core/error.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/worlds.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::file {

void await_assurance() {
  if (port::team_count() == 0 && !port::is_in_ensemble()) return;
  const wire::Assurance& assurance = port::channel.page->assurance;
  while (read_clock() >= assurance.until.load()) {
    if (assurance.is_last) {
      throw Error(MPIX_ERR_UNREACHABLE,
                  "this machine has lost the job, so another attempt may be changing its files");
    }
    std::this_thread::sleep_for(timing::kTick / 4);
  }
}

}  // namespace tidelock::mpi::file
