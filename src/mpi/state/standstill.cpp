#include "mpi/state/standstill.hpp"

#include "base/point.hpp"
#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/flush.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::state {
namespace {

using checkpoint::Task;

constexpr Time kAskEvery = 50ms;

// Any other world may need that lock to get to its last save.
bool holds_mirrored_lock() {
  bool holds = false;
  rma::windows.for_each([&](MPI_Win /*handle*/, const rma::Window& window) {
    holds |= window.mirror && window.phase != rma::Phase::kIdle;
  });
  return holds;
}

bool is_to_stand_still(Task question) {
  checkpoint::CheckpointCall call({.call = fresh_contexts(1), .task = question});
  return call.await(nullptr).course == wire::Course::kStandStill && !holds_mirrored_lock();
}

void stand_still(Task question) {
  const port::Spending spending(port::Use::kSaving);
  port::flush_output();
  point("standing_still");
  do {
    const Time until = read_clock() + kAskEvery;
    port::wait_until([&] { return read_clock() >= until; });
  } while (is_to_stand_still(question));
}

}  // namespace

void stand_still_together(Comm& comm) {
  if (collective::allreduce_value(comm, is_to_stand_still(Task::kAskCourse), std::logical_and()))
    stand_still(Task::kAskCourse);
}

void stand_still_between_tasks(bool has_offered) {
  if ((has_offered || port::channel.page->is_saving_to_stop) &&
      is_to_stand_still(Task::kAskCourseBetweenTasks))
    stand_still(Task::kAskCourseBetweenTasks);
}

}  // namespace tidelock::mpi::state
