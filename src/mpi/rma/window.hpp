// A window, as one of its ranks sees it. It keeps nothing for a target that it has not used.
#pragma once

#include <deque>
#include <unordered_map>

#include "mpi/message/transfer.hpp"
#include "mpi/rma/access.hpp"
#include "mpi/rma/heap.hpp"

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
    return recent != nullptr && recent->target == target ? *recent : look_up(target);
  }
  Access& look_up(int target);
  void open(Access& access, wire::Mode mode);
  void close(Access& access);
  void close_all();
  // Whether this rank can reach the target's memory by loads and stores.
  bool is_direct(int target) const {
    return target == comm->rank() || flavor == MPI_WIN_FLAVOR_SHARED;
  }

  CommPtr comm;  // a private duplicate, whose context names the window
  MPI_Win handle = MPI_WIN_NULL;
  int flavor = 0;
  int model = MPI_WIN_UNIFIED;
  void* base = nullptr;
  MPI_Aint size = 0;
  int unit = 1;
  Extremes extremes;
  std::optional<Block> block;
  std::vector<Segment> segments;

  Phase phase = Phase::kIdle;
  GroupPtr started;               // in Phase::kStart
  std::optional<Error> unposted;  // why one of `started` never posted
  std::optional<Exposure> exposure;
  std::unordered_map<int, Access> accesses;
  std::vector<Access*> opened;
  Access* recent = nullptr;

  ErrhandlerSlot errhandler;
  Attributes attributes;
  std::string name;
  Info hints;
};

inline auto& windows = *new HandleTable<MPI_Win, Window>(MPI_WIN_NULL, MPI_ERR_WIN, "window");

// Keeps those of the hints that the standard defines for windows.
void adopt_hints(Window& window, const Info& hints);

// Throws MPI_ERR_ASSERT unless `given` has only bits of `allowed`.
void check_assertions(int given, int allowed);

// Runs `step`, and keeps its error unless there is one already.
template <class Step>
void attempt(std::optional<Error>& first, Step step) {
  try {
    step();
  } catch (const Error& error) {
    if (!first) first = error;
  }
}

using Syncs = std::vector<std::pair<Access*, wire::Ticket>>;
// Sends a sync to each of `accesses` at once, and waits for all.
Syncs reach_all(const std::vector<Access*>& accesses, wire::Purpose purpose);
// The same, and then concludes each. Returns the first error.
std::optional<Error> complete_all(const std::vector<Access*>& accesses, wire::Purpose purpose);

}  // namespace tidelock::mpi::rma
