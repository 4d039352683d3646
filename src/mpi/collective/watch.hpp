// Decides when a collective must give up, although none of its own transfers has failed.
//
// A rank that dies after doing its part should not fail the collective for slower ranks, so a death
// alone does not end it. It ends when some rank misses the dead one and says so, or, in case that
// rank never makes the call, when it has waited two more seconds. After one collective has failed
// the ranks are out of step, so all later ones on the communicator fail at once.
#pragma once

#include <optional>

#include "base/ids.hpp"
#include "mpi/collective/machine_group/shared_buffer.hpp"
#include "mpi/collective/shape/team.hpp"
#include "mpi/comm/comm.hpp"

namespace tidelock::mpi {

struct CollectiveState {
  collective::MachineGroups machine_groups;
  std::optional<Error> broken;    // why a collective failed here
  std::uint64_t broken_from = 0;  // those under way with a lower sequence number go on
  std::uint64_t blocking_calls = 0;
  std::unique_ptr<collective::SharedBuffer> shared_buffer;
  bool shares_network_step = false;  // every rank has a core, and few machine groups trade
};

namespace collective {

// Watches one run of the collective with the given sequence number. Only a persistent one has
// runs after the first, which is 0.
class Watch {
 public:
  Watch(Comm& comm, std::uint64_t sequence, std::uint64_t run = 0)
      : comm_(&comm), sequence_(sequence), run_(run) {}

  // What rules the collective out.
  std::optional<Error> obstacle(bool has_begun = false) const;
  // The same for one that is waiting, which must ask at least twice a second.
  std::optional<Error> reason_to_stop_waiting();
  // Tells the other ranks that this one has left, and drops what they send for it and later ones.
  void give_up(const Error& error) const;

 private:
  std::optional<Error> word_from_others() const;
  Error member_failed() const;

  Comm* comm_;
  std::uint64_t sequence_;
  std::uint64_t run_;
  // Of the wait since a member failed.
  Time waited_{};
  Time last_look_{};
};

}  // namespace collective
}  // namespace tidelock::mpi
