// A rank's state and health, and the wait that a write or a change of either ends.
#include <mpi-ext.h>

#include "mpi/binding/api.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/watch.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::api {

using namespace mpi;

namespace {

Rank peer_in(MPI_Comm comm, int rank) {
  const Group& peers = comm_of(comm).peers();
  if (rank < 0 || rank >= peers.size()) {
    throw Error(MPI_ERR_RANK, "rank {} is outside the communicator's {}", rank, peers.size());
  }
  return peers.job_rank(rank);
}

}  // namespace

void Comm_rank_health(MPI_Comm comm, int rank, int* health) {
  const MachineId machine = port::machine_of(peer_in(comm, rank));
  *health = static_cast<int>(port::channel.page->health.at(machine).load());
}

void Comm_rank_state(MPI_Comm comm, int rank, int* state) {
  const Rank peer = peer_in(comm, rank);
  port::poll();
  if (port::dead(peer) ||
      (port::expelled() && port::machine_of(peer) == port::machine_of(port::my_rank()))) {
    *state = MPIX_RANK_FAILED;
  } else if (port::expelled() || port::silent(peer) ||
             port::peer_state_of(peer).reach != wire::Reach::kLive) {
    *state = MPIX_RANK_UNREACHABLE;
  } else {
    *state = port::paused(peer) && peer != port::my_rank() ? MPIX_RANK_PAUSED : MPIX_RANK_LIVE;
  }
}

void Win_await(MPI_Win win, MPI_Count* events) {
  rma::windows.get(win).refuse_if_mirrored();
  const CommPtr comm = rma::windows.get(win).comm;
  port::await_grants();
  port::poll();
  for (;; port::wait_for_write(comm->context)) {
    // Failed ranks are news like any other, but a side without a majority must not sleep for ever.
    const Rank cut_off = message::first_cut_off(*comm->group).value_or(message::kAnyPeer);
    if (auto error = message::obstacle(comm->context, cut_off)) throw *std::move(error);
    const auto count = static_cast<MPI_Count>(port::watch(comm->context) + message::news_count);
    if (std::exchange(*events, count) != count) return;
  }
}

}  // namespace tidelock::api
