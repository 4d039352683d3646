// Keeps a rank from changing files once others may have taken over its work.
#pragma once

#include <memory>

#include "mpi/core/errhandler.hpp"
#include "mpi/rma/locked_work.hpp"

namespace tidelock::mpi::file {

// The windows' locks that a rank has not unlocked, any of which may guard a file. In rising order.
enum class Hold : std::uint8_t {
  kNone,
  kUnconfirmed,  // shared ones that cannot pass on while this rank lives, or that nobody else wants
  kAll,          // MPI_Win_lock_all, which one question confirms for all targets
  kDirect,       // exclusive ones that cannot pass on
  kShared,
  kExclusive,
};

constexpr bool is_confirmed(Hold hold) { return hold > Hold::kUnconfirmed; }

// The highest of this rank's.
Hold window_hold();
inline bool holds_window_lock() { return window_hold() != Hold::kNone; }
// The same, on a window whose errors do not end the job.
bool holds_lock_with_handler();
bool has_window();
// Has the unlock of any lock that may guard a file now finish the work first. Returns whether there
// is one.
bool tie_to_locks(const std::shared_ptr<rma::LockedWork>& work);
bool ends_job(const ErrhandlerSlot& slot);

// Throws if this rank is expelled, or may have lost a confirmed lock that it has not unlocked.
// It asks the locks' targets or their window's arbiter, and so may wait. Call it inside the Guard
// of the bytes to be changed: however long the rank is then paused, the next holder gets at them
// only after the change.
void refuse_if_replaced();
// The same by what this rank has heard, so it never waits.
void refuse_if_known_replaced();

// The steps of refuse_if_replaced(). It asks all targets at once, when it is made.
class Confirmation {
 public:
  Confirmation();
  ~Confirmation();
  Confirmation(const Confirmation&) = delete;
  Confirmation& operator=(const Confirmation&) = delete;

  // Returns whether all have answered.
  bool test();
  void wait();

 private:
  struct Asked;
  std::unique_ptr<Asked> asked_;
};

}  // namespace tidelock::mpi::file
