// Decides when a collective must give up, and tells the other ranks when one has.
#include "mpi/collective/watch.hpp"

#include <mpi-ext.h>

#include "base/clock.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::collective {
namespace {

// Patience is counted in looks, so that a pause of this rank does not use it up.
constexpr Time kLookInterval = 400ms;
constexpr int kPatienceInLooks = 4;

// A rank that did not miss the dead one may be this many collectives ahead and still get the word.
constexpr std::uint64_t kCollectivesAhead = 8;

// A rank tells all others by revoking a context that stands for the word, because the engines
// spread that even past dead and busy ranks. The word is the sequence number of a collective that
// missed a failed rank, or one of these, which end all collectives on the communicator.
constexpr std::uint64_t kCutOff = ~std::uint64_t{0};
constexpr std::uint64_t kLocalError = kCutOff - 1;

std::uint64_t mixed(std::uint64_t bits) {
  bits = (bits ^ bits >> 31) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 29) * 0xff51afd7ed558ccd;
  return bits ^ bits >> 32;
}

// No communicator or window has a context with the top bit set.
ContextId context_for(const Comm& comm, std::uint64_t word) {
  return mixed(mixed(comm.context) + word) | ContextId{1} << 63;
}

bool heard(const Comm& comm, std::uint64_t word) { return port::revoked(context_for(comm, word)); }

void say(const Comm& comm, std::uint64_t word) {
  if (!heard(comm, word)) port::revoke(context_for(comm, word));
}

}  // namespace

std::optional<Error> Watch::obstacle() const {
  if (auto error = message::obstacle(comm_->context, message::kAnyPeer)) return error;
  if (comm_->collectives->broken) return comm_->collectives->broken;
  return word_from_others();
}

std::optional<Error> Watch::word_from_others() const {
  // The word may overtake the news of the failure, which must be listed before an error shows it.
  if (!comm_->failed().empty()) {
    for (std::uint64_t back = 0; back <= std::min(kCollectivesAhead, sequence_); ++back) {
      if (heard(*comm_, sequence_ - back)) return member_failed();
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
  if (auto error = obstacle()) return error;
  if (const std::optional<Rank> member = message::first_cut_off(*comm_->everyone)) {
    return message::obstacle(comm_->context, *member);
  }
  if (comm_->failed().empty()) return std::nullopt;
  if (const Time time = read_clock(); time >= next_look_) {
    next_look_ = time + kLookInterval;
    ++looks_;
  }
  if (looks_ > kPatienceInLooks) return member_failed();
  return std::nullopt;
}

void Watch::give_up(const Error& error) const {
  std::optional<Error>& broken = comm_->collectives->broken;
  if (broken) return;
  broken = error;
  message::close_collective_channel(*comm_);
  if (error.error_class() == MPIX_ERR_REVOKED || port::expelled() || word_from_others()) return;
  switch (error.error_class()) {
    case MPIX_ERR_PROC_FAILED:
      return say(*comm_, sequence_);
    case MPIX_ERR_UNREACHABLE:
      return say(*comm_, kCutOff);
    default:
      return say(*comm_, kLocalError);
  }
}

Error Watch::member_failed() const {
  return {MPIX_ERR_PROC_FAILED, "rank {} of MPI_COMM_WORLD, a member, has failed",
          comm_->failed().front()};
}

}  // namespace tidelock::mpi::collective
