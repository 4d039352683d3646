// Saving and restoring windows, and syncing and dropping checkpoints.
#include "mpi/binding/api.hpp"
#include "mpi/checkpoint/joint_call.hpp"
#include "mpi/checkpoint/names.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/rma/own_epoch.hpp"
#include "mpi/rma/pending_saves.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

using rma::Window;

// Each rank keeps others out of its segment meanwhile.
class WindowCall final : public JointCall {
 public:
  WindowCall(Window& window, Task task, std::int64_t step, bool in_background = false)
      : JointCall(*window.comm, {.task = task,
                                 .window = window.comm->context,
                                 .step = step,
                                 .in_background = in_background}),
        window_(window) {
    message::begin_call();
    rma::await_save(window.comm->context);
  }

 private:
  void prepare() override {
    window_.refuse_if_mirrored();
    if (window_.flavor != MPI_WIN_FLAVOR_ALLOCATE && window_.flavor != MPI_WIN_FLAVOR_CREATE) {
      throw Error(MPI_ERR_RMA_FLAVOR, "the window is not from MPI_Win_allocate or MPI_Win_create");
    }
    if (rma::has_epoch(window_)) throw Error(MPI_ERR_RMA_SYNC, "the window has an open epoch");
  }

  void take_part() override {
    rma::OwnEpoch epoch(window_);
    if (request.task == Task::kSave && epoch.has_reports()) request.veto = Outcome::kReported;
    join();
    check_result();
    if (request.task == Task::kRestore) epoch.retire_reports();
  }

  Window& window_;
};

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

 private:
  void advance() override {
    if (!is_agreeing_) {
      std::optional<Outcome> outcome;
      attempt(own_error_, [&] {
        outcome = call_ ? call_->test(*members_) : Outcome::kDone;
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
  std::unique_ptr<CheckpointCall> call_;  // null if it was discarded
  std::optional<Error> own_error_;
  bool is_agreeing_ = false;
  Agreement agreement_;
};

}  // namespace
}  // namespace tidelock::mpi::checkpoint

namespace tidelock::api {

using namespace mpi::checkpoint;  // NOLINT(google-build-using-namespace)

void Win_checkpoint(MPI_Win win, const char* name, MPI_Count step) {
  WindowCall(mpi::rma::windows.get(win), Task::kSave, step).run(name);
}

void Win_icheckpoint(MPI_Win win, const char* name, MPI_Count step, MPI_Request* request) {
  *request = MPI_REQUEST_NULL;
  Window& window = mpi::rma::windows.get(win);
  WindowCall save(window, Task::kSave, step, true);
  save.run(name);
  const auto rest =
      std::make_shared<BackgroundSave>(window, save.request.name, std::move(save.call));
  *request = new_handle(mpi::rma::pending_saves[window.comm->context] = rest);
}

void Win_restore(MPI_Win win, const char* name, MPI_Count* step) {
  WindowCall restore(mpi::rma::windows.get(win), Task::kRestore, 0);
  restore.run(name);
  *step = restore.result.step;
}

void Checkpoint_drop(const char* name) { drop(checked_name(name)); }

void Checkpoint_sync(const char* name) { mpi::checkpoint::sync(checked_name(name)); }

}  // namespace tidelock::api
