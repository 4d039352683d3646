// Creating and freeing windows, and attaching memory to dynamic ones.
#include <mpi-ext.h>

#include <climits>

#include "mpi/binding/api.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/recovery/agreement.hpp"
#include "mpi/rma/adoption.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

// Gives the window its memory. It may be collective, so it runs even after a local error.
using Furnish = std::function<void(Window&)>;

struct Tally {
  Extremes extremes;
  std::int64_t error_class = MPI_SUCCESS;
  std::int64_t culprit = 0;
};

Tally combine(const Tally& lower, const Tally& higher) {
  Tally both = lower.error_class != MPI_SUCCESS ? lower : higher;
  both.extremes = {std::min(lower.extremes.least_size, higher.extremes.least_size),
                   std::min(lower.extremes.least_unit, higher.extremes.least_unit),
                   std::max(lower.extremes.most_size, higher.extremes.most_size),
                   std::max(lower.extremes.most_unit, higher.extremes.most_unit)};
  return both;
}

void expose(const Window& window) {
  auto offset = Block::find(window.base, window.size);
  if (!offset) offset = adopt(window.base, window.size);
  pin(window.comm->context, window.base, window.size);
  port::tell_engine(wire::Expose{window.comm->context,
                                 offset ? wire::Backing::kArena : wire::Backing::kProcess,
                                 offset.value_or(value_of(window.base)), window.size, window.unit});
  const int error = port::await_done();
  if (error == 0) return;
  throw Error(error == ENOMEM   ? MPI_ERR_NO_MEM
              : error == EFAULT ? MPI_ERR_BASE
                                : MPI_ERR_OTHER,
              "the engine cannot reach the {} bytes at {}: {}", window.size, window.base,
              std::strerror(error));
}

// Once this returns, the engine never touches the memory again.
void withdraw(const Window& window) {
  port::tell_engine(wire::Withdraw{window.comm->context});
  port::await_done();
  unpin(window.comm->context);
}

// Every survivor gets a window, or every survivor gets an error, whoever's fault it was.
void settle(Window& window, std::optional<Error> error) {
  Comm& comm = *window.comm;
  Tally tally{{window.size, window.unit, window.size, window.unit},
              error ? error->error_class() : MPI_SUCCESS,
              comm.rank()};
  attempt(error, [&] { tally = collective::allreduce_value(comm, tally, combine); });
  window.extremes = tally.extremes;
  attempt(error, [&] {
    const Ballot outcome = agree(comm, error ? 0 : 1);
    if (outcome.flags != 0 && outcome.failed.empty()) return;
    if (tally.error_class != MPI_SUCCESS) {
      throw Error(static_cast<int>(tally.error_class), "rank {} could not create its part",
                  tally.culprit);
    }
    throw Error(MPIX_ERR_PROC_FAILED, "a rank failed while the window was being created");
  });
  if (!error) return;
  withdraw(window);
  throw *std::move(error);
}

Window& create(int flavor, MPI_Aint size, MPI_Aint unit, MPI_Info info, MPI_Comm comm,
               MPI_Win* handle, const Furnish& furnish) {
  *handle = MPI_WIN_NULL;
  Comm& parent = intracomm_of(comm);
  await_grants();
  listen();
  auto window = std::make_shared<Window>();
  window->flavor = flavor;
  std::optional<Error> error;
  attempt(error, [&] {
    if (size < 0) throw Error(MPI_ERR_SIZE, "window size {} is negative", size);
    if (unit <= 0 || unit > INT_MAX) {
      throw Error(MPI_ERR_DISP, "displacement unit {} is not a positive int", unit);
    }
    adopt_hints(*window, info_of(info));
    window->size = size;
    window->unit = static_cast<int>(unit);
  });
  window->comm = duplicate(parent);
  attempt(error, [&] { furnish(*window); });
  if (!error) attempt(error, [&] { expose(*window); });
  settle(*window, std::move(error));
  *handle = window->handle = windows.insert(window);
  return *window;
}

void share_memory(Window& window) {
  Comm& comm = *window.comm;
  for (int rank = 0; rank < comm.size(); ++rank) {
    if (port::machine_of(comm.group->world_rank(rank)) != port::machine_of(port::my_rank())) {
      throw Error(MPI_ERR_RMA_SHARED, "rank {} is on another machine", rank);
    }
  }
  window.segments =
      collective::allgather_value(comm, Segment{0, window.size, window.unit}, comm.size());
  std::int64_t total = 0;
  for (Segment& segment : window.segments) {
    segment.offset = total;
    if (__builtin_add_overflow(total, segment.size, &total)) total = INT64_MAX;
  }
  std::uint64_t offset = 0;
  std::optional<Error> error;
  if (comm.rank() == 0) {
    attempt(error, [&] { offset = Block::reserve(total, Block::Owner::kAllWhoMapIt); });
  }
  offset = collective::bcast_value(comm, offset, 0);
  if (offset == 0) throw Error(MPI_ERR_NO_MEM, "{} bytes of shared memory cannot be had", total);
  const Block& block = window.block.emplace(offset, total, Block::Owner::kAllWhoMapIt);
  window.base = byte_at(block.data(), window.segments[comm.rank()].offset);
}

void change_region(MPI_Win win, const void* base, MPI_Aint size, int error_class, const char* why) {
  const Window& window = windows.get(win);
  if (window.flavor != MPI_WIN_FLAVOR_DYNAMIC) {
    throw Error(MPI_ERR_RMA_FLAVOR, "the window is not from MPI_Win_create_dynamic");
  }
  port::tell_engine(
      wire::Region{window.comm->context, static_cast<std::int64_t>(value_of(base)), size});
  if (port::await_done() != 0) throw Error(error_class, "the memory at {} {}", base, why);
  if (size < 0) return unpin(window.comm->context, base);
  pin(window.comm->context, base, size);
}

// After a failure a program may have no way to end its epochs properly.
void check_idle(const Window& window) {
  if (!window.comm->failed().empty() || port::revoked(window.comm->context)) return;
  if (!window.opened.empty() || window.exposure ||
      (window.phase != Phase::kIdle && window.phase != Phase::kFence)) {
    throw Error(MPI_ERR_RMA_SYNC, "the window still has an open epoch");
  }
}

}  // namespace
}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using mpi::Error;
using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

void Win_create(void* base, MPI_Aint size, MPI_Aint disp_unit, MPI_Info info, MPI_Comm comm,
                MPI_Win* win) {
  create(MPI_WIN_FLAVOR_CREATE, size, disp_unit, info, comm, win,
         [&](Window& window) { window.base = base; });
}

void Win_allocate(MPI_Aint size, MPI_Aint disp_unit, MPI_Info info, MPI_Comm comm, void* baseptr,
                  MPI_Win* win) {
  const auto allocate = [](Window& window) {
    const std::uint64_t offset = Block::reserve(window.size, Block::Owner::kThisRank);
    window.base = window.block.emplace(offset, window.size, Block::Owner::kThisRank).data();
  };
  *static_cast<void**>(baseptr) =
      create(MPI_WIN_FLAVOR_ALLOCATE, size, disp_unit, info, comm, win, allocate).base;
}

void Win_allocate_shared(MPI_Aint size, MPI_Aint disp_unit, MPI_Info info, MPI_Comm comm,
                         void* baseptr, MPI_Win* win) {
  *static_cast<void**>(baseptr) =
      create(MPI_WIN_FLAVOR_SHARED, size, disp_unit, info, comm, win, share_memory).base;
}

void Win_create_dynamic(MPI_Info info, MPI_Comm comm, MPI_Win* win) {
  create(MPI_WIN_FLAVOR_DYNAMIC, 0, 1, info, comm, win, [](Window&) {});
}

void Win_attach(MPI_Win win, void* base, MPI_Aint size) {
  if (size < 0) throw Error(MPI_ERR_SIZE, "size {} is negative", size);
  change_region(win, base, size, MPI_ERR_RMA_ATTACH, "overlaps memory that is already attached");
}

void Win_detach(MPI_Win win, const void* base) {
  change_region(win, base, -1, MPI_ERR_BASE, "is not attached");
}

void Win_free(MPI_Win* win) {
  const auto window = windows.share(*win);
  await_grants();
  check_idle(*window);
  window->attributes.clear(*win);
  window->close_all();
  std::optional<Error>
      cut_off;  // the others cannot be waited for, and the window goes all the same
  attempt(cut_off, [&] { mpi::agree(*window->comm, 1); });
  withdraw(*window);
  windows.erase(*win);
  *win = MPI_WIN_NULL;
}

}  // namespace tidelock::api
