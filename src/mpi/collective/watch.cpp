// Decides when a collective must give up, and tells the other ranks when one has.
#include "mpi/collective/watch.hpp"

#include <mpi-ext.h>

#include "base/clock.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi::collective {
namespace {

// A longer gap between looks counts as no more, so that a pause does not use up the patience.
constexpr Time kLongestGap = 500ms;

// A rank that did not miss the dead one may be this many collectives ahead and still get the word.
constexpr std::uint64_t kCollectivesAhead = 8;

// The word that a rank tells all others names a run of a collective that missed a failed rank, or
// is one of these, which end all collectives on the communicator.
constexpr std::uint64_t kCutOff = ~std::uint64_t{0};
constexpr std::uint64_t kLocalError = kCutOff - 1;

std::uint64_t word_for(std::uint64_t sequence, std::uint64_t run) {
  return sequence + message::mixed(run);
}

bool heard(const Comm& comm, std::uint64_t word) {
  return message::Word(comm.context, word).heard();
}
void say(const Comm& comm, std::uint64_t word) {
  message::Word(comm.context, word).say_within(comm);
}

}  // namespace

std::optional<Error> Watch::obstacle(bool has_begun) const {
  if (auto error = message::obstacle(comm_->context, message::kAnyPeer)) return error;
  if (comm_->peers().size() == 0) {
    return Error(MPI_ERR_COMM, "the remote group is empty, since all of its ranks have failed");
  }
  const CollectiveState& state = *comm_->collectives;
  if (state.broken && (!has_begun || sequence_ >= state.broken_from)) return state.broken;
  return word_from_others();
}

std::optional<Error> Watch::word_from_others() const {
  // The word may overtake the news of the failure, which must be listed before an error shows it.
  if (!comm_->failed().empty()) {
    for (std::uint64_t back = 0; back <= std::min(kCollectivesAhead, sequence_); ++back) {
      if (heard(*comm_, word_for(sequence_ - back, 0))) return member_failed();
    }
    for (std::uint64_t back = 0; back < std::min(kCollectivesAhead, run_); ++back) {
      if (heard(*comm_, word_for(sequence_, run_ - back))) return member_failed();
    }
  }
  if (heard(*comm_, kCutOff)) {
    return Error(MPIX_ERR_UNREACHABLE, "a collective lost contact with a rank for too long");
  }
  if (heard(*comm_, kLocalError)) {
    return Error(MPI_ERR_OTHER, "another rank left a collective with an error of its own");
  }
  return std::nullopt;
}

std::optional<Error> Watch::reason_to_stop_waiting() {
  if (auto error = obstacle(true)) return error;
  if (const std::optional<Rank> member = message::first_cut_off(*comm_->everyone)) {
    return message::obstacle(comm_->context, *member);
  }
  if (comm_->failed().empty()) return std::nullopt;
  const Time now = read_clock();
  if (last_look_ != Time{}) waited_ += std::min(now - last_look_, kLongestGap);
  last_look_ = now;
  if (waited_ >= message::kPatienceAfterFailure) return member_failed();
  return std::nullopt;
}

void Watch::give_up(const Error& error) const {
  CollectiveState& state = *comm_->collectives;
  if (state.broken && sequence_ >= state.broken_from) return;
  if (!state.broken) state.broken = error;
  // Only after a failure is every wait bounded, so that the earlier ones can be left to run.
  state.broken_from = error.error_class() == MPIX_ERR_PROC_FAILED ? sequence_ : 0;
  message::close_collective_channel(*comm_, state.broken_from);
  if (error.error_class() == MPIX_ERR_REVOKED || port::expelled() || word_from_others()) return;
  switch (error.error_class()) {
    case MPIX_ERR_PROC_FAILED:
      return say(*comm_, word_for(sequence_, run_));
    case MPIX_ERR_UNREACHABLE:
      return say(*comm_, kCutOff);
    default:
      return say(*comm_, kLocalError);
  }
}

Error Watch::member_failed() const {
  return {MPIX_ERR_PROC_FAILED, "{}, a member, has failed",
          port::label_of(comm_->failed().front())};
}

}  // namespace tidelock::mpi::collective
