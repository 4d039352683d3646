// The parts of a collective write, while any of the ranks holds a window's lock that may guard it.
//
// In each turn, every rank that can lock its bytes at once does so. Then all ranks confirm their
// windows' locks, and those write. Nobody waits for a file lock, so ranks whose bytes overlap
// cannot deadlock, and a nonblocking call can take turns too.
//
// A rank has one lock on the file at a time. So a later call waits while an earlier one has that,
// or each would take it from the other for ever. But a blocking call or a read takes it from the
// earlier one, and may need what another rank has locked for the later one. Beside that, the later
// call goes on meeting, with no lock. So it does beside an earlier write that is stuck: one that
// has tried for its bytes in a turn in which no rank got any. Later ones still try, so that they
// are refused in time, but keep no lock until that one has its own.
#pragma once

#include <set>

#include "mpi/collective/exchange.hpp"
#include "mpi/file/access.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi::file {

class WriteTurns final : message::Task {
 public:
  // The holds are this rank's when it made the call, and the highest of all ranks'.
  // `unlock_error` may go bad at any time, and ends the turns at the next meeting.
  WriteTurns(collective::Exchange& exchange, const Access& access, FirstError& first_error,
             const FirstError& unlock_error, Hold own, Hold highest, bool may_wait)
      : exchange_(exchange),
        access_(access),
        first_error_(first_error),
        unlock_error_(unlock_error),
        confirms_(is_confirmed(own)),
        anyone_confirms_(is_confirmed(highest)),
        may_wait_(may_wait) {}
  ~WriteTurns();
  WriteTurns(const WriteTurns&) = delete;
  WriteTurns& operator=(const WriteTurns&) = delete;

  // Collective. `write` changes no more than `bytes`, which may be none. An error at any rank ends
  // the turns, and goes to every rank's `first_error`.
  collective::Routine run(ByteSpan bytes, std::function<void()> write);

 private:
  struct Meeting;

  collective::Routine meet(Meeting& meeting);
  collective::Routine confirm();
  void advance() override;
  bool is_first_of(const std::set<const WriteTurns*>& others) const;

  collective::Exchange& exchange_;
  const Access& access_;
  FirstError& first_error_;
  const FirstError& unlock_error_;
  const bool confirms_;
  const bool anyone_confirms_;
  const bool may_wait_;
  std::optional<Guard> guard_;
  Time met_since_{};
};

}  // namespace tidelock::mpi::file
