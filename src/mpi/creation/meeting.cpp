#include "mpi/creation/meeting.hpp"

#include <mpi-ext.h>

#include "mpi/creation/creation.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi {
namespace {

using message::Word;

enum Reason : std::uint8_t { kFailure, kRevocation, kCut, kMistake };

std::optional<Error> excuse_of(std::uint64_t name, const Group& everyone) {
  // The word may overtake the news of the failure, which must be listed before an error shows it.
  if (Word(name, kFailure).heard()) {
    for (const Rank rank : everyone.members()) {
      if (port::failed(rank))
        return Error(MPIX_ERR_PROC_FAILED, "{} has failed", port::label_of(rank));
    }
  }
  if (Word(name, kRevocation).heard()) {
    return Error(MPIX_ERR_REVOKED, "a communicator that one of the groups gave has been revoked");
  }
  if (Word(name, kCut).heard()) return Error(MPIX_ERR_UNREACHABLE, "a member is cut off");
  if (Word(name, kMistake).heard()) {
    return Error(MPI_ERR_OTHER, "another rank left the call with an error of its own");
  }
  return std::nullopt;
}

}  // namespace

void stay_away(std::uint64_t name, const Error& reason) {
  if (port::expelled()) return;
  switch (reason.error_class()) {
    case MPIX_ERR_PROC_FAILED:
      return Word(name, kFailure).say();
    case MPIX_ERR_REVOKED:
      return Word(name, kRevocation).say();
    case MPIX_ERR_UNREACHABLE:
      return Word(name, kCut).say();
    default:
      return Word(name, kMistake).say();
  }
}

// Whoever stays away never votes, so nobody can have succeeded when its word ends the wait.
void attend(Request& request, const Group& everyone, std::initializer_list<std::uint64_t> names) {
  message::wait_for(request, [&] {
    if (request.done()) return true;
    for (const std::uint64_t name : names) {
      if (std::optional<Error> excuse = excuse_of(name, everyone)) throw *std::move(excuse);
    }
    // A member on this side may have left without a word, because its own group spans the cut.
    if (const std::optional<Rank> rank = message::first_cut_off(everyone)) {
      throw message::obstacle(kNoContext, *rank).value();
    }
    return false;
  });
}

// A rank that has succeeded may revoke `both` at once, and the rest must still succeed.
void meet(Comm& both, std::uint64_t local_name, std::uint64_t remote_name) {
  Agreement agreement;
  agreement.start(both, kRecoverySeries, both.everyone, {});
  attend(agreement, *both.everyone, {local_name, remote_name});
  unanimous(agreement, *both.everyone);
}

}  // namespace tidelock::mpi
