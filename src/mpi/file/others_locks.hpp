// Confirms the windows' locks of a file's other ranks, which need not be in a call on that file.
#pragma once

#include "base/clock.hpp"
#include "mpi/core/group.hpp"
#include "mpi/port/canvass.hpp"

namespace tidelock::mpi::file {

// The engines say which ranks may ever have lost a lock. Only those are asked themselves, so in a
// run with no fault this waits for no rank. Make it inside the Guard of the bytes to be changed.
class OthersLocks {
 public:
  explicit OthersLocks(const Group& group) : group_(group) {}

  // Returns whether all are confirmed. Throws if a rank has lost a lock, or has failed.
  bool test();
  // One that the last test() still awaited, and that is paused or silent.
  std::optional<Rank> stopped() const { return stopped_; }

 private:
  std::optional<std::uint64_t> suspects();

  const Group& group_;
  const Time began_ = read_clock();
  const std::vector<port::Contact> contacts_ = port::contacts();
  port::Canvass engines_{port::Canvass::Topic::kLosers};
  port::Canvass ranks_{port::Canvass::Topic::kConfirmLocks};
  std::optional<Rank> stopped_;
};

// From now on this rank answers those questions, during any call.
void answer_for_own_locks();
// For a message::Interlude, during which that would otherwise stop.
void advance_answers();

}  // namespace tidelock::mpi::file
