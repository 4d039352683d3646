// The parts of a blocking collective write, while any rank holds a window's lock that may guard it.
//
// In each turn, every rank that can lock its bytes at once does so. Then all ranks confirm their
// windows' locks, and those write. Nobody waits for a file lock, so ranks whose bytes overlap
// cannot deadlock.
#pragma once

#include "mpi/collective/exchange.hpp"
#include "mpi/file/access.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi::file {

class WriteTurns final : message::Task {
 public:
  // `confirms` is whether this rank had a lock to confirm when it made the call.
  WriteTurns(collective::Exchange& exchange, const Access& access, FirstError& first_error,
             bool confirms)
      : exchange_(exchange), access_(access), first_error_(first_error), confirms_(confirms) {}

  // Collective. `write` changes no more than `bytes`, which may be none. An error at any rank ends
  // the turns, and goes to every rank's `first_error`.
  collective::Routine run(ByteSpan bytes, std::function<void()> write);

 private:
  struct Meeting;

  collective::Routine meet(Meeting& meeting);
  void advance() override;

  collective::Exchange& exchange_;
  const Access& access_;
  FirstError& first_error_;
  const bool confirms_;
  std::optional<Guard> guard_;
  Time met_since_{};
};

}  // namespace tidelock::mpi::file
