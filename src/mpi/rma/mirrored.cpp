#include "mpi/rma/mirrored.hpp"

#include <mpi-ext.h>

#include "mpi/binding/api.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/lock_standing.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

// Of many ranks that make a window together, few wait to hear that no checkpoint has its name.
Rank find_target(wire::MirrorTask task, wire::MirrorUse use, std::string_view name) {
  MirrorCall call(wire::MirrorTask::kFind, name, use);
  if (call.await() == wire::MirrorOutcome::kMissing && task == wire::MirrorTask::kOpen) {
    call.ask(wire::MirrorTask::kAwait);
    const auto is_made = [&] { return call.test().has_value(); };
    if (is_checkpoint(name, is_made))
      throw Error(MPI_ERR_ARG, "'{}' is the name of a checkpoint", name);
    if (!is_made()) call.ask(task);
  }
  call.check();
  return call.target();
}

}  // namespace

MPI_Win open_mirrored(std::string_view name, std::int64_t size, int unit, const Info& hints,
                      wire::MirrorUse use, wire::MirrorTask task) {
  if (size < 0 || size > wire::kLargestMirror) {
    throw Error(MPI_ERR_SIZE, "a mirrored window has 0 to {} bytes, not {}", wire::kLargestMirror,
                size);
  }
  if (unit <= 0) throw Error(MPI_ERR_DISP, "displacement unit {} is not positive", unit);
  const auto window = std::make_shared<Window>();
  adopt_hints(*window, hints);
  await_grants();
  window->mirror = find_target(task, use, name);
  window->is_hidden = use == wire::MirrorUse::kQueue;
  window->flavor = MPI_WIN_FLAVOR_ALLOCATE;
  window->unit = unit;
  window->name = name;
  window->comm = std::make_shared<Comm>(fresh_contexts(1), comm_of(MPI_COMM_SELF).group);
  try {
    window->size = ask_geometry(window->access(0), wire::Mode::kShared, size).size;
  } catch (const Error& error) {
    if (error.error_class() != MPIX_ERR_PROC_FAILED || last_dropped(name) < *window->mirror) throw;
    return open_mirrored(name, size, unit, hints, use, task);  // it has just been dropped
  }
  window->extremes = {window->size, unit, window->size, unit};
  // With one target, locks cannot deadlock. So its intent concerns only this rank's own threads.
  window->intent.emplace(window->comm->context, *window->comm->group);
  is_mirrored_window = [](MPI_Win handle) {
    const Window* found = windows.find(handle);
    return found != nullptr && found->mirror;
  };
  return window->handle = windows.insert(window);
}

}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

void Win_open(const char* name, MPI_Aint size, int disp_unit, MPI_Info info, MPI_Win* win) {
  *win = MPI_WIN_NULL;
  const std::size_t length =
      name == nullptr ? 0 : strnlen(name, wire::CheckpointName::kLongest + 1);
  *win = open_mirrored({name, length}, size, disp_unit, mpi::info_of(info));
  note_mirrored_window();
}

}  // namespace tidelock::api
