#include "mpi/state/state_call.hpp"

#include <mpi-ext.h>

#include "mpi/collective/collective.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/state/reading.hpp"
#include "mpi/state/stopping.hpp"

namespace tidelock::mpi::state {
namespace {

using checkpoint::Outcome;
using checkpoint::Task;

std::string own_difference(const Comm& comm, const checkpoint::Name& name) {
  const std::optional<Contents> saved = look_at(name, comm.rank()).contents;
  return saved ? Segment().contents.difference_from(*saved) : "a window was saved, and not arrays";
}

// Collective. One rank that differs looks up how, and tells the others.
Error misfit(Comm& comm, const checkpoint::Name& name, const wire::CheckpointFacts& facts) {
  if (std::cmp_not_equal(facts.segments, comm.size())) {
    return {MPI_ERR_SIZE,
            "checkpoint '{}' was saved by {} ranks, and not by {}; MPIX_State_read can "
            "read it",
            name.text(), facts.segments, comm.size()};
  }
  const int rank = static_cast<int>(facts.misfit);
  std::array<char, 200> how{};
  std::optional<Error> ignored;  // the class has been agreed on, and only the message can suffer
  if (comm.rank() == rank)
    attempt(ignored, [&] { own_difference(comm, name).copy(how.data(), how.size() - 1); });
  attempt(ignored, [&] { how = collective::bcast_value(comm, how, rank); });
  return {MPI_ERR_SIZE, "checkpoint '{}' does not fit rank {}: {}", name.text(), rank,
          how[0] != 0 ? how.data() : "it has other labels or sizes"};
}

}  // namespace

StateCall::StateCall(Comm& comm, const wire::CheckpointCall& its_request)
    : JointCall(comm, its_request) {
  message::begin_call();
  enlist();
}

void StateCall::prepare() {
  request.arrays = describe(segment_.emplace().runs);
  if (request.task == Task::kRestore) request.excerpt.length = std::ssize(segment_->table);
}

void StateCall::take_part() {
  join();
  if (result.outcome == Outcome::kFault) {
    throw Error(MPI_ERR_BUFFER, "an array that some rank has protected cannot be {}; was it freed?",
                request.task == Task::kSave ? "read" : "written");
  }
  const bool found_none = result.outcome == Outcome::kMissing && result.has_written == 0;
  const bool is_put_off = result.outcome == Outcome::kNoMemory && request.offer.machines != 0;
  if (!found_none && !is_put_off && result.outcome != Outcome::kWrongSize) check_result();
}

Restored restore(Comm& comm, const char* name) {
  StateCall call(comm, {.task = Task::kRestore});
  call.run(name);
  const wire::CheckpointResult& result = call.result;
  if (result.outcome == Outcome::kWrongSize) throw misfit(comm, call.request.name, result.facts);
  if (result.outcome == Outcome::kDone) return {result.step, Time(result.facts.age_ns)};
  return {result.facts.is_lost != 0 ? MPIX_STEP_LOST : MPIX_STEP_NONE};
}

}  // namespace tidelock::mpi::state
