// One rank's part in a collective read or write.
#pragma once

#include "mpi/collective/exchange.hpp"
#include "mpi/file/access.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/file/guarded_part.hpp"
#include "mpi/file/lock_check.hpp"

namespace tidelock::mpi::file {

class JointAccess {
 public:
  // A rank whose arguments are bad still takes part, so that all get its error.
  JointAccess(File& file, const Operands& operands);

  ~JointAccess();
  JointAccess(const JointAccess&) = delete;
  JointAccess& operator=(const JointAccess&) = delete;

  MPI_Offset etypes() const { return access_ ? access_->etypes() : -1; }  // negative if refused
  // `find` gives the offset, and may throw.
  void place(const std::function<MPI_Offset()>& find);
  // For a nonblocking call, whose later steps may run while input is handled, or after an unlock.
  void begin_nonblocking();

  collective::Routine run(collective::Exchange& exchange);
  // If that has failed: whether no live rank can still write this one's bytes.
  bool is_over() const {
    return (!entrusted_ || file_->merges_over->done()) && !(part_ && part_->is_trying());
  }
  // If it has not. Returns how many of the program's bytes it covered, or throws.
  std::int64_t finish();

 private:
  void end_with_file();
  void refuse_unguarded_parts();
  collective::Routine write_guarded_parts(collective::Exchange& exchange);
  void await_earlier_holders();
  collective::Routine once_free(collective::Exchange& exchange, std::function<void()> action);
  collective::Routine transfer(collective::Exchange& exchange);

  std::shared_ptr<File> file_;
  FirstError first_error_;
  std::optional<Access> access_;
  Hold hold_ = window_hold();
  std::optional<Walk> uncut_;          // before it was ended with the file
  std::shared_ptr<GuardedPart> part_;  // of a nonblocking write under a window's lock
  bool may_wait_ = true;
  bool locks_late_ = false;  // its part needs a file lock, for which it cannot wait
  bool unmerged_ = false;    // no other rank can do its part
  bool entrusted_ = false;   // mergers may have bytes of this rank's to write
};

}  // namespace tidelock::mpi::file
