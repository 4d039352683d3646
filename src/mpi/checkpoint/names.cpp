#include "mpi/checkpoint/names.hpp"

#include <set>

#include "mpi/memory/heap.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/rma/mirrored.hpp"
#include "protocol/queue/checkpoint_names.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

using rma::MirrorCall;

auto& used_as_member = *new std::set<Name>;

bool has_window(MirrorCall::Task task, const Name& name) {
  return MirrorCall(task, name.text()).await() == MirrorCall::Outcome::kDone;
}

wire::CheckpointCall empty_read(const Name& name) {
  return {.call = fresh_contexts(1),
          .task = Task::kRead,
          .name = name,
          .arrays = {.mark = memory::program_mark()}};
}

// It stays the member's own after a drop, which another of its ranks may repeat.
bool hides_window(const Name& name) {
  return port::is_in_ensemble() && has_window(MirrorCall::Task::kLookUp, name) &&
         (used_as_member.contains(name) ||
          run_alone(empty_read(name)).outcome != Outcome::kMissing);
}

// A silent machine can hold the answer up until it is expelled, and no window may wait that long.
bool is_checkpoint(std::string_view name, const std::function<bool()>& is_moot) {
  if (port::is_in_ensemble()) return false;
  await_results_of_saves(Name::of(name));
  CheckpointCall read(empty_read(Name::of(name)));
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
  return !port::is_in_ensemble() && has_window(MirrorCall::Task::kPeek, name);
}

void note_use(const Name& name) {
  if (port::is_in_ensemble()) used_as_member.insert(name);
}

std::uint64_t last_dropped_owner(const Name& name) {
  const auto owner = protocol::queue::owner_of(name.text());
  return owner && !owner->queue.empty() ? rma::last_dropped(owner->queue) : 0;
}

void drop(const Name& name) {
  const bool spares_window = hides_window(name);
  if (!is_window(name)) check(run_alone({.task = Task::kDrop, .name = name}).outcome, name);
  if (spares_window) return note_use(name);
  for (;;) {
    const Rank closed = clear_queue(std::string(name.text()));
    const MirrorCall of_window(MirrorCall::Task::kDrop, name.text(), wire::MirrorUse::kAny, closed);
    if (of_window.await() == MirrorCall::Outcome::kMissing) return;
    if (of_window.await() != MirrorCall::Outcome::kOtherUse) return of_window.check();
  }
}

void sync(const Name& name) {
  const Outcome outcome =
      is_window(name) ? Outcome::kMissing : run_alone({.task = Task::kSync, .name = name}).outcome;
  if (outcome != Outcome::kMissing) check(outcome, name);
  if (outcome != Outcome::kMissing && !port::is_in_ensemble()) return;
  const MirrorCall of_window(MirrorCall::Task::kSync, name.text());
  const MirrorCall::Outcome found = of_window.await();
  const bool was_dropped = found == MirrorCall::Outcome::kLost && of_window.has_target() &&
                           rma::last_dropped(name.text()) >= of_window.target();
  found == MirrorCall::Outcome::kMissing || was_dropped ? check(outcome, name) : of_window.check();
}

}  // namespace tidelock::mpi::checkpoint
