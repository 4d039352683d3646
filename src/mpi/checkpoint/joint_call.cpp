#include "mpi/checkpoint/joint_call.hpp"

#include <mpi-ext.h>

#include <bit>

#include "base/point.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/checkpoint/last_saves.hpp"
#include "mpi/checkpoint/names.hpp"
#include "mpi/checkpoint/task_names.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/flush.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

// If ranks have different errors, all give the one that comes first here.
constexpr std::array kErrors{
    MPI_ERR_ARG,          MPI_ERR_BUFFER,          MPI_ERR_RMA_FLAVOR,   MPI_ERR_RMA_SYNC,
    MPIX_ERR_PROC_FAILED, MPIX_ERR_REVOKED,        MPIX_ERR_UNREACHABLE, MPIX_ERR_NO_CHECKPOINT,
    MPI_ERR_SIZE,         MPIX_ERR_LOCK_RECLAIMED, MPI_ERR_NO_MEM,       MPI_ERR_IO,
    MPI_ERR_OTHER};

// What one rank asks for, or all of them.
struct Wish {
  ContextId call = 0;
  Name name;
  std::int64_t step = 0;
  Task task{};
  bool in_background = false;
  bool unanimous = true;
  bool sound = true;
  bool is_window = false;  // the name's
  bool is_of_all_members = false;
  TaskRight right;
  std::uint64_t after = 0;  // as in wire::CheckpointClaim
};

Wish combine(const Wish& lower, const Wish& higher) {
  Wish both = lower;
  both.sound &= higher.sound;
  both.is_window |= higher.is_window;
  both.is_of_all_members |= higher.is_of_all_members;
  both.right = {lower.right.is_stale || higher.right.is_stale,
                std::max(lower.right.queue, higher.right.queue)};
  both.after = std::max(lower.after, higher.after);
  both.unanimous &= higher.unanimous && lower.name == higher.name && lower.step == higher.step &&
                    lower.task == higher.task && lower.in_background == higher.in_background;
  return both;
}

}  // namespace

void start_agreeing(Agreement& agreement, Comm& comm, const std::optional<Error>& error) {
  const int mine = error ? error->error_class() : MPI_SUCCESS;
  const auto place = std::ranges::find(kErrors.begin(), kErrors.end() - 1, mine) - kErrors.begin();
  agreement.start(comm, kCreationSeries, comm.everyone,
                  Ballot{.flags = ~(std::uint64_t{error.has_value()} << place)});
}

void check_agreed(const Agreement& agreement, const Comm& comm, const std::optional<Error>& error) {
  if (agreement.error() != nullptr) throw Error(*agreement.error());
  const Ballot& decision = agreement.decision;
  if (!decision.failed.empty()) {
    const Rank rank = comm.everyone->job_rank(static_cast<int>(decision.failed.front()));
    if (!port::failed(rank)) throw message::absence_of(rank);
    throw Error(MPIX_ERR_PROC_FAILED, "rank {} has failed", decision.failed.front());
  }
  if (~decision.flags == 0) return;
  const int first = kErrors.at(std::countr_one(decision.flags));
  if (error && first == error->error_class()) throw Error(*error);
  throw Error(first, "the call failed at another rank");
}

void JointCall::run(const char* name) {
  const bool is_save = request.task == Task::kSave;
  const port::Spending spending(is_save ? port::Use::kSaving : port::Use::kRecovering);
  if (is_save) port::note_step(request.step);
  std::optional<Error> error;
  Wish wish{.call = fresh_contexts(1),
            .step = request.step,
            .task = request.task,
            .in_background = request.in_background != 0};
  attempt(error, [&] {
    wish.name = request.name = checked_name(name);
    if (request.step < 0) throw Error(MPI_ERR_ARG, "step {} is negative", request.step);
    wish.is_window = comm_.rank() == 0 && is_window(request.name);
    wish.is_of_all_members = is_of_all_members(request.name);
    if (is_save) port::flush_output();
    if (!wish.is_of_all_members) note_use(request.name);
    prepare();
    await_results_of_saves(request.name);
    wish.right = right_to_name(request.name.text(), is_save, comm_.rank() == 0);
    if (is_save)
      wish.after = wish.right.queue != 0 ? wish.right.queue - 1 : last_dropped_owner(request.name);
  });
  wish.sound = !error;
  attempt(error, [&] {
    wish = collective::allreduce_value(comm_, wish, combine);
    if (!wish.unanimous) throw Error(MPI_ERR_ARG, "the ranks gave different names or steps");
    if (wish.is_window) {
      throw Error(MPI_ERR_ARG, "'{}' is the name of a mirrored window or a queue",
                  request.name.text());
    }
  });
  if (!error && wish.sound && !(wish.right.is_stale && is_save)) {
    if (is_save) note_saver(request.name, comm_.everyone);
    if (wish.is_of_all_members) request = for_task(request);
    request.call = wish.call;
    request.member = comm_.rank();
    request.members = comm_.size();
    request.claim.held_from = wish.right.queue;
    request.claim.after = wish.after;
    attempt(error, [&] {
      if (is_save) claim(comm_, request.name, request.offer.machines != 0);
      take_part();
    });
    // The others wait for it to join.
    request.veto = Outcome::kRefused;
    if (!call) call = std::make_unique<CheckpointCall>(request);
  }
  Agreement agreement;
  start_agreeing(agreement, comm_, error);
  agreement.wait_until_done();
  check_agreed(agreement, comm_, error);
}

void JointCall::join() {
  point(request.task == Task::kSave ? "joining_save" : "joining_restore");
  call = std::make_unique<CheckpointCall>(request);
  result = call->await(&comm_);
}

// A rank that was captured sooner may have voted and then died. Only a later agreement can show
// that.
void JointCall::check_result() const {
  const bool is_open = result.outcome == Outcome::kCaptured ||
                       (request.in_background != 0 && result.outcome == Outcome::kAbandoned);
  if (!is_open) check(result.outcome, request.name);
}

}  // namespace tidelock::mpi::checkpoint
