#include "mpi/checkpoint/names.hpp"

#include "mpi/memory/heap.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/rma/mirrored.hpp"
#include "protocol/queue/checkpoint_names.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

using rma::MirrorCall;

// A silent machine can hold the answer up until it is expelled, and no window may wait that long.
bool is_checkpoint(std::string_view name, const std::function<bool()>& is_moot) {
  if (port::is_in_ensemble()) return false;
  await_results_of_saves(Name::of(name));
  CheckpointCall read({.call = fresh_contexts(1),
                       .task = Task::kRead,
                       .name = Name::of(name),
                       .arrays = {.mark = memory::program_mark()}});
  std::optional<Outcome> outcome;
  const auto is_over = [&] {
    outcome = read.test(comm_of(MPI_COMM_SELF));
    return outcome != Outcome::kNone || is_moot() || port::any_silent();
  };
  port::wait_until(is_over, port::undescribed);
  return outcome == Outcome::kDone;
}

[[maybe_unused]] const bool kIsSet = (rma::is_checkpoint = is_checkpoint) != nullptr;

}  // namespace

// Each member of an ensemble has names of its own for checkpoints, and the job has the windows'.
bool is_window(const Name& name) {
  return !port::is_in_ensemble() &&
         MirrorCall(MirrorCall::Task::kPeek, name.text()).await() == MirrorCall::Outcome::kDone;
}

std::uint64_t last_dropped(std::string_view window) {
  const MirrorCall latest(MirrorCall::Task::kPeek, window);
  const bool is_there = latest.await() == MirrorCall::Outcome::kDone;
  return latest.has_target() ? latest.target() - (is_there ? 1 : 0) : 0;
}

std::uint64_t last_dropped_owner(const Name& name) {
  const auto owner = protocol::queue::owner_of(name.text());
  return owner && !owner->queue.empty() ? last_dropped(owner->queue) : 0;
}

void drop(const Name& name) {
  if (!is_window(name)) check(run_alone({.task = Task::kDrop, .name = name}).outcome, name);
  for (;;) {
    const Rank closed = clear_queue(std::string(name.text()));
    const MirrorCall of_window(MirrorCall::Task::kDrop, name.text(), wire::MirrorUse::kAny, closed);
    if (of_window.await() == MirrorCall::Outcome::kMissing) return;
    if (of_window.await() != MirrorCall::Outcome::kOtherUse) return of_window.check();
  }
}

// A window that this job has not opened is as an earlier one wrote it.
void sync(const Name& name) {
  if (!is_window(name)) return check(run_alone({.task = Task::kSync, .name = name}).outcome, name);
  const MirrorCall of_window(MirrorCall::Task::kSync, name.text());
  if (of_window.await() != MirrorCall::Outcome::kMissing) of_window.check();
}

}  // namespace tidelock::mpi::checkpoint
