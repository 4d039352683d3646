// Starting a world for a communicator's ranks, which respawning and spawning share, and a new
// rank's way into that communicator.
#pragma once

#include <functional>

#include "mpi/comm/comm.hpp"
#include "mpi/message/agreement.hpp"
#include "mpi/port/new_ranks.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi {

// One try, which follows an agreement that has shown all callers to be there. One of them asks the
// engines and welcomes the new ranks. A second agreement tells the others how that went, and a
// third shows that they know.
struct WorldAttempt {
  Comm& comm;
  std::uint64_t call;  // tells it from other calls on `comm`
  ContextId context;   // of the new communicator, from the first agreement
  Member asker;
  bool takes_over;  // from the members below it, which have failed and may have asked
  int no_room;      // the class of error for too few slots

  // These run only at the asker. An error from the first reaches every caller.
  std::function<port::WorldRequest()> request;
  std::function<GroupPtr(Rank first_new)> members;  // as in a Welcome

  struct Outcome {
    Ballot decision;
    Rank size = 0;               // how many ranks were asked for
    std::optional<Rank> first;   // of the new ranks, which now run
    std::optional<Error> error;  // neither is set if the asker was lost
  };

  // Collective. `ballot` has this rank's part of the second agreement. Unless the outcome has new
  // ranks, all that were started are killed.
  Outcome run(Ballot ballot) const;

 private:
  std::uint64_t token_of(Member member) const;
};

// For MPI_Init. In a new rank it waits for the callers, and makes the communicator that it shares
// with them.
void join_callers();
// That communicator, or MPI_COMM_NULL if there is none of this kind, or no longer.
MPI_Comm parent_comm();
MPI_Comm respawned_comm();
// For MPI_Finalize. A new rank may end long before the job, and must not excuse losses
// that come later. So only here does it decide whether it counts as having noticed a failure.
void leave_callers();

}  // namespace tidelock::mpi
