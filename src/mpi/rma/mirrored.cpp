#include "mpi/rma/mirrored.hpp"

#include <mpi-ext.h>

#include <boost/scope_exit.hpp>

#include "mpi/binding/api.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

using Name = wire::CheckpointName;
using wire::MirrorOutcome;

// By call, of those that wait.
auto& results = *new std::map<std::uint64_t, std::optional<wire::MirrorResult>>;
std::uint64_t calls = 0;

wire::MirrorResult ask_engine(wire::MirrorTask task, wire::MirrorUse use, std::string_view name) {
  if (name.empty() || name.size() > Name::kLongest) {
    throw Error(MPI_ERR_ARG, "the name of a mirrored window has 1 to {} bytes", Name::kLongest);
  }
  listen();
  const auto place = results.try_emplace(++calls).first;
  BOOST_SCOPE_EXIT_ALL(&) { results.erase(place); };
  port::tell_engine(wire::MirrorCall{place->first, task, use, Name::of(name)});
  const auto is_out = [] { return port::expelled() || port::lost_majority(); };
  port::wait_until([&] { return place->second || is_out(); }, port::undescribed);
  if (!place->second) throw Error(MPIX_ERR_UNREACHABLE, "this machine is cut off from the job");
  return *place->second;
}

Rank find_target(wire::MirrorTask task, wire::MirrorUse use, std::string_view name) {
  const wire::MirrorResult result = ask_engine(task, use, name);
  switch (result.outcome) {
    case MirrorOutcome::kDone:
      break;
    case MirrorOutcome::kMissing:
      throw Error(MPIX_ERR_NO_CHECKPOINT, "the job has nothing named '{}'", name);
    case MirrorOutcome::kLost:
      throw Error(MPIX_ERR_PROC_FAILED, "every copy of '{}' is lost", name);
    case MirrorOutcome::kOtherUse:
      throw Error(MPI_ERR_ARG, "'{}' is the name of a {}", name,
                  use == wire::MirrorUse::kQueue ? "mirrored window" : "queue");
  }
  return result.target;
}

}  // namespace

void take_mirror_result(const wire::MirrorResult& result) {
  if (const auto found = results.find(result.call); found != results.end()) found->second = result;
}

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
  window->flavor = MPI_WIN_FLAVOR_ALLOCATE;
  window->unit = unit;
  window->name = name;
  window->comm = std::make_shared<Comm>(fresh_contexts(1), comm_of(MPI_COMM_SELF).group);
  window->size = ask_geometry(window->access(0), wire::Mode::kShared, size).size;
  window->extremes = {window->size, unit, window->size, unit};
  // With one target, locks cannot deadlock. So its intent concerns only this rank's own threads.
  window->intent.emplace(window->comm->context, *window->comm->group);
  is_mirrored_window = [](MPI_Win handle) {
    const Window* found = windows.find(handle);
    return found != nullptr && found->mirror;
  };
  return window->handle = windows.insert(window);
}

bool drop_mirrored(std::string_view name) {
  return ask_engine(wire::MirrorTask::kDrop, {}, name).outcome == MirrorOutcome::kDone;
}

}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

void Win_open(const char* name, MPI_Aint size, int disp_unit, MPI_Info info, MPI_Win* win) {
  *win = MPI_WIN_NULL;
  const std::size_t length =
      name == nullptr ? 0 : strnlen(name, wire::CheckpointName::kLongest + 1);
  *win = open_mirrored({name, length}, size, disp_unit, mpi::info_of(info));
}

}  // namespace tidelock::api
