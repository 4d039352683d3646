#include "mpi/state/stopping.hpp"

#include <set>

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/comm/comm.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/sigterm.hpp"

namespace tidelock::mpi::state {
namespace {

bool is_enlisted = false;
bool has_offers = false;
auto& saved_while_stopping = *new std::set<wire::CheckpointName>;

bool is_stopping() { return port::channel.page->is_saving_to_stop.load(); }

// Under that name, or else under any.
void note_nothing_to_save(const wire::CheckpointName& name) {
  port::tell_engine(checkpoint::for_known_owner(
      {.call = fresh_contexts(1), .task = wire::CheckpointTask::kEnlist, .name = name}));
}

}  // namespace

void enlist() {
  if (std::exchange(is_enlisted, true)) return;
  note_nothing_to_save({});
  port::note_saver();
}

void note_offers() {
  enlist();
  has_offers = true;
}

void note_end_of_task(const wire::CheckpointName& name) {
  has_offers = false;
  note_nothing_to_save(name);
}

void stand_by_if_stopping() {
  enlist();
  if (has_offers || !is_stopping()) return;
  note_nothing_to_save({});
  port::wait_until([] { return has_offers || !is_stopping(); });
}

bool has_saved_enough(const wire::CheckpointName& name) {
  if (!is_stopping() || !saved_while_stopping.contains(name)) return false;
  checkpoint::CheckpointCall debts(
      {.call = fresh_contexts(1), .task = wire::CheckpointTask::kAdvise});
  return debts.await(nullptr).interval_ns >= 0;
}

void note_saved(const wire::CheckpointName& name) {
  is_stopping() ? void(saved_while_stopping.insert(name)) : saved_while_stopping.clear();
}

void stand_by() {
  port::wait_until([] { return !is_stopping(); });
}

}  // namespace tidelock::mpi::state
