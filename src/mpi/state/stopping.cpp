#include "mpi/state/stopping.hpp"

#include <poll.h>

#include <csignal>
#include <set>

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/comm/comm.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::state {
namespace {

bool is_enlisted = false;
bool has_offers = false;
pid_t enlisted_process = 0;
auto& saved_while_stopping = *new std::set<wire::CheckpointName>;

bool is_stopping() { return port::channel.page->is_saving_to_stop.load(); }

// Under that name, or else under any.
void note_nothing_to_save(const wire::CheckpointName& name) {
  port::tell_engine(checkpoint::for_known_owner(
      {.call = fresh_contexts(1), .task = wire::CheckpointTask::kEnlist, .name = name}));
}

// A scheduler signals every process of a job at about the same time. Any other SIGTERM kills the
// rank as it would have, a second later.
void on_sigterm(int /*signal*/, siginfo_t* info, void* /*context*/) {
  constexpr int kLooks = 100;
  const int error = errno;
  const bool is_rank = getpid() == enlisted_process;
  const bool may_be_for_all =
      is_rank && info->si_pid != port::channel.page->engine_pid && info->si_pid != enlisted_process;
  if (may_be_for_all) {
    ++port::channel.page->ranks_in_sigterm;
    for (int i = 0; i < kLooks && !is_stopping(); ++i) poll(nullptr, 0, 10);
    --port::channel.page->ranks_in_sigterm;
    errno = error;
    if (is_stopping()) return;
  }
  // A task that has saved exits with the job's status.
  port::stay_without_program(is_stopping() ? 0 : 128 + SIGTERM);
  (void)std::signal(SIGTERM, SIG_DFL);
  (void)std::raise(SIGTERM);
}

}  // namespace

void enlist() {
  if (std::exchange(is_enlisted, true)) return;
  note_nothing_to_save({});
  if (port::channel.page->folder_job == 0 || port::program_takes_sigterm()) return;
  struct sigaction action {};
  enlisted_process = getpid();
  action.sa_sigaction = on_sigterm;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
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
