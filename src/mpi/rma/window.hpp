// A window, as one of its ranks sees it. It keeps nothing for a target that it has not used.
#pragma once

#include <deque>
#include <unordered_map>

#include "mpi/memory/heap.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/python_owner.hpp"
#include "mpi/rma/access.hpp"
#include "mpi/rma/intent.hpp"
#include "mpi/rma/own_copies.hpp"
#include "mpi/rma/regions.hpp"

namespace tidelock::mpi::rma {

// The extremes over all ranks, which settle most bounds checks without asking the target.
struct Extremes {
  std::int64_t least_size = 0;
  std::int64_t least_unit = 1;
  std::int64_t most_size = 0;
  std::int64_t most_unit = 1;
};

// One rank's part of a window from MPI_Win_allocate_shared.
struct Segment {
  std::int64_t offset = 0;
  std::int64_t size = 0;
  std::int64_t unit = 1;
};

// A post/wait epoch.
struct Exposure {
  std::deque<message::Send> posts;
  std::deque<message::Receive> completions;
};

// Which calls have opened the window for this rank's operations.
enum class Phase : std::uint8_t { kIdle, kLocks, kLockAll, kFence, kStart };

struct Window {
  // Throws MPI_ERR_RANK.
  Access& access(int target) {
    Access* access = known(target);
    return access != nullptr ? *access : look_up(target);
  }
  // Null unless it has been used lately.
  Access* known(int target) const {
    Access* access = recent[static_cast<unsigned>(target) % recent.size()];
    return access != nullptr && access->target == target ? access : nullptr;
  }
  Access& look_up(int target);
  // Comes before open(). Other threads may enter the library meanwhile.
  void prepare(Access& access) const;
  void open(Access& access, wire::Mode mode) {
    opened.push_back(&access);
    access.open(mode, mode != wire::Mode::kActive && is_direct(access.target));
    if (intent->has_stopped_waiting()) [[unlikely]] {
      if (const auto sync = access.epoch.stop_waiting()) port::post(access.peer, *sync);
    }
  }
  void close(Access& access);
  void close_all();
  bool would_leave_report() const;  // by close_all()
  void let_records_arrive() const;
  // Unlike the communicator's list, this waits for no rank's last messages.
  std::vector<Rank> failed() const;
  // Whether MPI_Win_lock_all has taken an intent, as it does unless told that nothing conflicts.
  bool keeps_writers_out() const {
    return phase == Phase::kLockAll && intent->kind() == wire::Intent::kAll;
  }
  // Whether this rank can reach the target's memory by loads and stores.
  bool is_direct(int target) const {
    return (target == comm->rank() && !mirror) || flavor == MPI_WIN_FLAVOR_SHARED;
  }

  // For the calls that need a rank's memory, or the window's other users.
  void refuse_if_mirrored() const {
    if (mirror)
      throw Error(MPI_ERR_RMA_FLAVOR, "a mirrored window takes only passive-target calls");
  }

  CommPtr comm;  // a private duplicate, whose context names the window
  MPI_Win handle = MPI_WIN_NULL;
  int flavor = 0;
  std::optional<Rank> mirror;  // the one target of a window that the job holds
  bool is_hidden = false;      // from the program, as a queue's is, so its locks guard no file
  int model = MPI_WIN_UNIFIED;
  port::python::Owner owner;  // null unless mpi4py has made the window
  void* base = nullptr;
  MPI_Aint size = 0;
  int unit = 1;
  Extremes extremes;
  std::optional<memory::Block> block;
  std::vector<Segment> segments;
  std::optional<Regions> regions;  // of a dynamic window
  int lender = 0;                  // the rank that found a shared window's room
  std::optional<OwnPart> own_part;

  Phase phase = Phase::kIdle;
  std::optional<Intent> intent;   // from its creation on
  std::uint64_t null_locks = 0;   // on MPI_PROC_NULL, which open no epoch
  GroupPtr started;               // in Phase::kStart
  std::optional<Error> unposted;  // why one of `started` never posted
  std::optional<Exposure> exposure;
  std::unordered_map<int, Access> accesses;
  std::vector<Access*> opened;
  std::uint64_t losses_at_lock_all = 0;
  Time first_grant{};       // the earliest Access::locked_since in the epoch of MPI_Win_lock_all
  Time up_to_date_until{};  // the arbiter cannot give this machine up sooner after its last answer
  // The latest in which threads were held back, since the intent was granted.
  struct {
    Time length{};
    Time end{};
  } spell;
  std::array<Access*, 16> recent{};

  ErrhandlerSlot errhandler;
  Attributes attributes;
  std::string name;
  Info hints;
  // What the hints assert.
  bool has_no_outside_news = false;
  bool has_independent_epochs = false;
  bool has_late_unlocks = false;
};

inline auto& windows = *new HandleTable<MPI_Win, Window>(MPI_WIN_NULL, MPI_ERR_WIN, "window");

// Keeps those of the hints that windows know. Throws MPI_ERR_INFO_VALUE, and then keeps none.
void adopt_hints(Window& window, const Info& hints);

// Throws MPI_ERR_ASSERT unless `given` has only bits of `allowed`.
[[gnu::always_inline]] inline void check_assertions(int given, int allowed) {
  if ((given & ~allowed) != 0) {
    throw Error(MPI_ERR_ASSERT, "assertion bits {:#x} mean nothing to this call", given & ~allowed);
  }
}

using mpi::attempt;

// Completes all of `accesses` at once, and returns the first error. The caller has polled.
// `before_saving` runs once the engines have answered.
std::optional<Error> complete_all(
    std::span<Access* const> accesses, wire::Purpose purpose,
    const std::function<void()>& before_saving = [] {});

}  // namespace tidelock::mpi::rma
