// A lock holder's part of a nonblocking collective write.
//
// Its own lock may have nothing to do with the file. So it waits until every rank has made the
// call, and thus has its locks, unless this rank unlocks first. Either way the bytes are locked,
// all ranks' locks confirmed and the bytes written within one MPI call, so that no file lock
// outlasts one.
#pragma once

#include "mpi/file/access.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/rma/locked_work.hpp"

namespace tidelock::mpi::file {

class GuardedPart final : public rma::LockedWork,
                          message::Task,
                          public std::enable_shared_from_this<GuardedPart> {
 public:
  GuardedPart(std::shared_ptr<File> file, Access& access);

  bool is_due() const { return is_due_; }
  // Another thread is at it, and needs the file.
  bool is_trying() const { return is_trying_; }
  // Once all ranks have come. It then tries after each batch of input.
  void begin();
  // It is not written after this.
  void give_up();
  void finish_before_unlock() override;
  const FirstError& error() const { return error_; }

 private:
  void advance() override;
  std::optional<Rank> write_unless_stopped();
  bool confirms_in_time();
  void write();

  const std::shared_ptr<File> file_;
  Access& access_;  // lives for as long as it is due
  const ByteSpan bytes_;
  std::optional<Guard> guard_;  // of advance()
  FirstError error_;
  bool is_due_;
  bool is_trying_ = false;
  Time patience_;
};

}  // namespace tidelock::mpi::file
