// Creating and freeing windows, and attaching memory to dynamic ones.
#include <mpi-ext.h>

#include <climits>

#include "base/memory_limits.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/creation/newborn.hpp"
#include "mpi/memory/forks.hpp"
#include "mpi/rma/creation_hook.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/pending_saves.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/segments.hpp"

namespace tidelock::mpi::rma {
namespace {

// Gives the window its memory. It may be collective, so it runs even after a local error.
using Furnish = std::function<void(Window&, std::size_t alignment)>;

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

wire::SharedBlock shared_block_of(const Window& window) {
  if (window.regions)
    return {window.regions->log_offset(), whole_pages(sizeof(wire::RegionLog)), 1};
  if (window.flavor != MPI_WIN_FLAVOR_SHARED) return {};
  memory::share_with_children();
  return {window.block->offset(), static_cast<std::uint64_t>(window.block->size()),
          static_cast<std::uint64_t>(window.comm->size())};
}

// Returns an errno value.
int offer(const Window& window, wire::Backing backing, std::uint64_t place) {
  const std::uint64_t mark = memory::program_mark();
  port::tell_engine(wire::Expose{window.comm->context, backing, place, window.size, window.unit,
                                 mark, value_of(window.base), shared_block_of(window)});
  return port::await_done();
}

int offer_memory(const Window& window) {
  const auto offset = window.size == 0 ? 0 : memory::Block::find(window.base, window.size);
  return offset ? offer(window, wire::Backing::kArena, *offset)
                : offer(window, wire::Backing::kProcess, value_of(window.base));
}

void expose(Window& window) {
  window.intent.emplace(window.comm->context, *window.comm->group);
  window.own_part.emplace(window.comm->context, window.base, window.size,
                          window.regions ? &*window.regions : nullptr);
  const int error = window.regions
                        ? offer(window, wire::Backing::kDynamic, window.regions->log_offset())
                        : offer_memory(window);
  if (error == 0) return;
  if (error == EPERM || error == ENOSYS) {
    throw Error(MPI_ERR_OTHER,
                "this window needs process_vm_writev, which kernel.yama.ptrace_scope, a seccomp "
                "filter or a set-user-ID program denies the engine. Windows from MPI_Win_allocate, "
                "or on memory from MPI_Alloc_mem, do not{}",
                memory_limits());
  }
  throw Error(error == EFAULT ? MPI_ERR_BASE : MPI_ERR_OTHER,
              "the engine cannot reach the {} bytes at {}: {}", window.size, window.base,
              std::strerror(error));
}

// Once this returns, the engine never touches the memory again.
void withdraw(Window& window) {
  port::tell_engine(wire::Withdraw{window.comm->context});
  port::await_done();
  window.own_part.reset();
}

// Every survivor gets a window, or every survivor gets an error, whoever's fault it was.
void settle(Window& window, Newborn& newborn, std::optional<Error> error) {
  Comm& comm = *window.comm;
  Tally tally{{window.size, window.unit, window.size, window.unit},
              error ? error->error_class() : MPI_SUCCESS,
              comm.rank()};
  attempt(error, [&] { tally = collective::allreduce_value(comm, tally, combine); });
  window.extremes = tally.extremes;
  attempt(error, [&] {
    const Ballot outcome = newborn.agree(!error);
    if (outcome.flags != 0 && outcome.failed.empty()) return;
    if (tally.error_class != MPI_SUCCESS) {
      throw Error(static_cast<int>(tally.error_class), "rank {} could not create its part{}",
                  tally.culprit, tally.error_class == MPI_ERR_NO_MEM ? memory_limits() : "");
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
  window->owner = port::python::owner_of(handle, port::python::Class::kWindow);
  std::size_t alignment = 1;
  std::optional<Error> error;
  attempt(error, [&] {
    if (size < 0) throw Error(MPI_ERR_SIZE, "window size {} is negative", size);
    if (unit <= 0 || unit > INT_MAX) {
      throw Error(MPI_ERR_DISP, "displacement unit {} is not a positive int", unit);
    }
    adopt_hints(*window, info_of(info));
    alignment = memory::alignment_in(info_of(info));
    window->size = size;
    window->unit = static_cast<int>(unit);
  });
  Newborn newborn(parent);
  window->comm = newborn.comm;
  attempt(error, [&] { furnish(*window, alignment); });
  if (!error) attempt(error, [&] { expose(*window); });
  settle(*window, newborn, std::move(error));
  *handle = window->handle = windows.insert(window);
  if (on_window_created != nullptr) on_window_created();
  // Last, since the waits above can run the script's reductions before its object has the memory.
  port::python::keep_only_memory(window->owner);
  return *window;
}

// A rank that is late would store to a shared window's pages or free them, so all must be done.
void give_back_offsets(Window& window) {
  if (window.regions) {
    const std::uint64_t offset = window.regions->log_offset();
    window.regions.reset();
    return memory::Block::give_back(offset, sizeof(wire::RegionLog));
  }
  if (window.flavor != MPI_WIN_FLAVOR_SHARED) return;
  const std::uint64_t offset = window.block->offset();
  const std::int64_t bytes = window.block->size();
  window.block.reset();
  std::optional<Error> cut_off;
  attempt(cut_off, [&] { agree(*window.comm, 1); });
  if (!cut_off && window.comm->rank() == window.lender) memory::Block::give_back(offset, bytes);
}

// After a failure a program may have no way to end its epochs properly.
void check_idle(const Window& window) {
  if (!window.failed().empty() || port::revoked(window.comm->context)) return;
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
         [&](Window& window, std::size_t) { window.base = base; });
}

void Win_allocate(MPI_Aint size, MPI_Aint disp_unit, MPI_Info info, MPI_Comm comm, void* baseptr,
                  MPI_Win* win) {
  const auto allocate = [](Window& window, std::size_t alignment) {
    window.base = window.block.emplace(window.size, alignment).data();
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
  create(MPI_WIN_FLAVOR_DYNAMIC, 0, 1, info, comm, win,
         [](Window& window, std::size_t) { window.regions.emplace(window.comm->context); });
}

void Win_free(MPI_Win* win) {
  const auto window = windows.share(*win);
  await_grants();
  check_idle(*window);
  await_save(window->comm->context);
  window->attributes.clear(*win);
  window->close_all();
  std::optional<Error>
      cut_off;  // the others cannot be waited for, and the window goes all the same
  attempt(cut_off, [&] { mpi::agree(*window->comm, 1); });
  if (cut_off && window->flavor == MPI_WIN_FLAVOR_SHARED) window->block->leave_to_others();
  withdraw(*window);
  if (!cut_off && mpi::memory::Block::are_offsets_scarce()) give_back_offsets(*window);
  windows.erase(*win);
  *win = MPI_WIN_NULL;
}

}  // namespace tidelock::api
