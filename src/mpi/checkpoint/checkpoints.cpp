// Saving, restoring, syncing and dropping checkpoints. The checkpoint stores do the work. The ranks
// only check that they mean the same, keep others out of their segments, and agree on the result.
#include <mpi-ext.h>

#include <bit>

#include "base/memory_limits.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/checkpoint/last_saves.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/message/agreement.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/srun_task.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/rma/own_epoch.hpp"
#include "mpi/rma/pending_saves.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

using Name = wire::CheckpointName;
using Outcome = wire::CheckpointOutcome;
using Task = wire::CheckpointTask;
using rma::attempt;
using rma::Window;

// If ranks have different errors, all give the one that comes first here.
constexpr std::array kErrors{MPI_ERR_ARG,
                             MPI_ERR_RMA_FLAVOR,
                             MPI_ERR_RMA_SYNC,
                             MPIX_ERR_PROC_FAILED,
                             MPIX_ERR_REVOKED,
                             MPIX_ERR_UNREACHABLE,
                             MPIX_ERR_NO_CHECKPOINT,
                             MPI_ERR_SIZE,
                             MPIX_ERR_LOCK_RECLAIMED,
                             MPI_ERR_NO_MEM,
                             MPI_ERR_IO,
                             MPI_ERR_OTHER};

// The group that last saved each name, if this rank is among them and is a task of srun.
auto& savers = *new std::map<Name, GroupPtr>;

Name checked_name(const char* text) {
  // A name belongs to the whole job, so one member would restore another's bytes.
  if (port::is_in_ensemble()) {
    throw Error(MPI_ERR_UNSUPPORTED_OPERATION,
                "a member of `tidelock ensemble` has no checkpoints; run it with mpiexec");
  }
  const std::size_t length = text == nullptr ? 0 : strnlen(text, Name::kLongest + 1);
  if (length == 0 || length > Name::kLongest) {
    throw Error(MPI_ERR_ARG, "the name of a checkpoint has 1 to {} bytes", Name::kLongest);
  }
  return Name::of({text, length});
}

void check(Outcome outcome, const Name& name) {
  switch (outcome) {
    case Outcome::kDone:
      return;
    case Outcome::kMissing:
      throw Error(MPIX_ERR_NO_CHECKPOINT, "there is no checkpoint '{}', or it is lost",
                  name.text());
    case Outcome::kWrongSize:
      throw Error(MPI_ERR_SIZE, "checkpoint '{}' has other ranks or sizes than this window",
                  name.text());
    case Outcome::kReported:
      throw Error(MPIX_ERR_LOCK_RECLAIMED, "a segment has an open report, so nothing was saved");
    case Outcome::kNoMemory:
      throw Error(MPI_ERR_NO_MEM, "a machine has too little memory for the copies of '{}'{}",
                  name.text(), memory_limits());
    case Outcome::kFault:
      throw Error(MPI_ERR_OTHER, "the memory of a segment is no longer mapped");
    case Outcome::kRefused:
      throw Error(MPI_ERR_OTHER, "another rank could not lock its own segment");
    case Outcome::kNoFolder:
      throw Error(MPI_ERR_UNSUPPORTED_OPERATION, "the job was started without --checkpoint-dir");
    case Outcome::kNoSpace:
      throw Error(MPI_ERR_NO_SPACE, "the checkpoint folder has no room for '{}'", name.text());
    case Outcome::kFileError:
      throw Error(MPI_ERR_IO,
                  "the checkpoint folder has failed for '{}'; the job's messages say how",
                  name.text());
    default:
      throw Error(MPIX_ERR_UNREACHABLE, "a rank has given the call up");
  }
}

// What one rank asks for, or all of them.
struct Wish {
  wire::CheckpointCall call;
  bool unanimous = true;
  bool sound = true;
};

Wish combine(const Wish& lower, const Wish& higher) {
  Wish both = lower;
  both.sound &= higher.sound;
  both.unanimous &= higher.unanimous && lower.call.name == higher.call.name &&
                    lower.call.step == higher.call.step && lower.call.task == higher.call.task &&
                    lower.call.in_background == higher.call.in_background;
  return both;
}

void check_window(const Window& window) {
  if (window.flavor != MPI_WIN_FLAVOR_ALLOCATE && window.flavor != MPI_WIN_FLAVOR_CREATE) {
    throw Error(MPI_ERR_RMA_FLAVOR, "the window is not from MPI_Win_allocate or MPI_Win_create");
  }
  if (rma::has_epoch(window)) throw Error(MPI_ERR_RMA_SYNC, "the window has an open epoch");
}

void start_agreeing(Agreement& agreement, Comm& comm, const std::optional<Error>& error) {
  const int mine = error ? error->error_class() : MPI_SUCCESS;
  const auto place = std::ranges::find(kErrors.begin(), kErrors.end() - 1, mine) - kErrors.begin();
  agreement.start(comm, kCreationSeries, comm.everyone,
                  Ballot{.flags = ~(std::uint64_t{error.has_value()} << place)});
}

// Throws the same class at every survivor, or at none.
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

// The rest of a save whose segments have been captured. The stores finish it by themselves, and
// only the agreement on its result needs the ranks.
class BackgroundSave final : public Request, message::Task {
 public:
  BackgroundSave(const Window& window, const Name& name, std::unique_ptr<CheckpointCall> call)
      : members_(window.comm), name_(name), call_(std::move(call)) {
    win = window.handle;
    schedule();
    advance();
  }

  port::Awaited awaited() const override { return agreement_.awaited(); }
  void do_without(Rank finalized_peer) override { agreement_.do_without(finalized_peer); }
  bool is_saving(const Name& name) const { return name == name_ && !is_agreeing_; }

 private:
  void advance() override {
    if (!is_agreeing_) {
      std::optional<Outcome> outcome;
      attempt(own_error_, [&] {
        outcome = call_->test(*members_);
        if (outcome) checkpoint::check(*outcome, name_);
      });
      if (!outcome && !own_error_) return;
      is_agreeing_ = true;
      start_agreeing(agreement_, *members_, own_error_);
    }
    if (!agreement_.done()) return;
    unschedule();
    std::optional<Error> agreed;
    attempt(agreed, [&] { check_agreed(agreement_, *members_, own_error_); });
    call_.reset();
    members_.reset();
    agreed ? fail(*std::move(agreed)) : complete();
  }

  CommPtr members_;
  const Name name_;
  std::unique_ptr<CheckpointCall> call_;
  std::optional<Error> own_error_;
  bool is_agreeing_ = false;
  Agreement agreement_;
};

// The name's registrar may not have heard of them yet, and must serve this rank's calls in order.
// Their results need no further call by any rank.
void await_results_of_saves(const Name& name) {
  for (const auto& [window, request] : std::map(rma::pending_saves)) {
    const auto& save = static_cast<const BackgroundSave&>(*request);
    for (port::Waiting waiting; save.is_saving(name); port::wait())
      waiting.note([] { return port::Awaited{port::Activity::kCollective}; });
  }
}

// Returns the step. With a `request`, it returns once the segments have been captured.
std::int64_t run(Window& window, Task task, const char* name, std::int64_t step,
                 MPI_Request* request = nullptr) {
  message::begin_call();
  Comm& comm = *window.comm;
  rma::await_save(comm.context);
  std::optional<Error> error;
  Wish wish{{.call = fresh_contexts(1),
             .task = task,
             .window = comm.context,
             .step = step,
             .in_background = request != nullptr}};
  attempt(error, [&] {
    wish.call.name = checked_name(name);
    if (step < 0) throw Error(MPI_ERR_ARG, "step {} is negative", step);
    check_window(window);
    await_results_of_saves(wish.call.name);
  });
  wish.sound = !error;
  attempt(error, [&] {
    wish = collective::allreduce_value(comm, wish, combine);
    if (!wish.unanimous) throw Error(MPI_ERR_ARG, "the ranks gave different names or steps");
  });

  std::unique_ptr<CheckpointCall> call;  // it ends only once every rank has its result
  const auto take_part = [&] {
    rma::OwnEpoch epoch(window);
    if (task == Task::kSave && epoch.has_reports()) wish.call.veto = Outcome::kReported;
    call = std::make_unique<CheckpointCall>(wish.call);
    const wire::CheckpointResult result = call->await(&comm);
    // A rank that was captured sooner may have voted and then died. Only the request's agreement
    // can show that.
    const bool is_left_to_request = result.outcome == Outcome::kCaptured ||
                                    (request != nullptr && result.outcome == Outcome::kAbandoned);
    if (!is_left_to_request) check(result.outcome, wish.call.name);
    if (task == Task::kRestore) epoch.retire_reports();
    step = result.step;
  };
  if (!error && wish.sound) {
    if (task == Task::kSave && port::is_srun_task()) {
      savers[wish.call.name] = comm.everyone;
      port::stay_after_sigterm();
    }
    wish.call.member = comm.rank();
    wish.call.members = comm.size();
    attempt(error, take_part);
    // Without its lock it has not joined, and the others wait for it.
    wish.call.veto = Outcome::kRefused;
    if (!call) call = std::make_unique<CheckpointCall>(wish.call);
  }
  Agreement agreement;
  start_agreeing(agreement, comm, error);
  agreement.wait_until_done();
  check_agreed(agreement, comm, error);
  if (request != nullptr) {
    const auto rest = std::make_shared<BackgroundSave>(window, wish.call.name, std::move(call));
    *request = new_handle(rma::pending_saves[comm.context] = rest);
  }
  return step;
}

void run_alone(Task task, const char* name) {
  message::begin_call();
  const wire::CheckpointCall request{
      .call = fresh_contexts(1), .task = task, .name = checked_name(name)};
  await_results_of_saves(request.name);
  CheckpointCall call(request);
  check(call.await(nullptr).outcome, request.name);
}

bool is_first_survivor(const Group& group) {
  int first = 0;
  while (group.job_rank(first) != port::my_rank() && port::failed(group.job_rank(first))) ++first;
  return group.job_rank(first) == port::my_rank();
}

}  // namespace

std::optional<Error> sync_last_saves() {
  std::map<Name, CheckpointCall> calls;
  for (const auto& [name, group] : std::exchange(savers, {})) {
    if (!is_first_survivor(*group)) continue;
    calls.try_emplace(
        name, wire::CheckpointCall{.call = fresh_contexts(1), .task = Task::kSync, .name = name});
  }
  std::optional<Error> error;
  for (auto& each : calls) {
    std::optional<Error> cut_off;  // the majority sees to the save
    Outcome outcome = Outcome::kDone;
    attempt(cut_off, [&] { outcome = each.second.await(nullptr).outcome; });
    if (outcome == Outcome::kNoSpace || outcome == Outcome::kFileError)
      attempt(error, [&] { check(outcome, each.first); });
  }
  return error;
}

}  // namespace tidelock::mpi::checkpoint

namespace tidelock::api {

using namespace mpi::checkpoint;  // NOLINT(google-build-using-namespace)

void Win_checkpoint(MPI_Win win, const char* name, MPI_Count step) {
  run(mpi::rma::windows.get(win), Task::kSave, name, step);
}

void Win_icheckpoint(MPI_Win win, const char* name, MPI_Count step, MPI_Request* request) {
  *request = MPI_REQUEST_NULL;
  run(mpi::rma::windows.get(win), Task::kSave, name, step, request);
}

void Win_restore(MPI_Win win, const char* name, MPI_Count* step) {
  *step = run(mpi::rma::windows.get(win), Task::kRestore, name, 0);
}

void Checkpoint_drop(const char* name) { run_alone(Task::kDrop, name); }

void Checkpoint_sync(const char* name) { run_alone(Task::kSync, name); }

}  // namespace tidelock::api
