#include "mpi/state/stopping.hpp"

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/comm/comm.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/sigterm.hpp"

namespace tidelock::mpi::state {
namespace {

bool is_enlisted = false;

}  // namespace

void enlist() {
  if (!std::exchange(is_enlisted, true)) {
    port::tell_engine(
        wire::CheckpointCall{.call = fresh_contexts(1), .task = wire::CheckpointTask::kEnlist});
  }
  port::note_saver();
}

}  // namespace tidelock::mpi::state
