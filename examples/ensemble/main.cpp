// A storm-surge ensemble. Teams take members from a queue until all are done. A team that loses a
// rank starts again at main, gets its member back, and restores it.
#include <fmt/format.h>

#include "common/clock.hpp"
#include "faults.hpp"
#include "halo.hpp"
#include "recovery/folder.hpp"
#include "recovery/state.hpp"
#include "report/report.hpp"

namespace ensemble {
namespace {

class Ensemble {
 public:
  explicit Ensemble(const Options& options) : options_(options) {}

  // Returns this process's exit status.
  int run() {
    const char* queue = options_.queue.c_str();
    for (int status = 0;;) {
      MPI_Count task = 0;
      MPIX_Queue_take(group_.comm, queue, options_.members, sizeof(Outcome), &task);
      if (task == MPIX_TASK_NONE) return status;
      if (task == MPIX_TASK_LAST) {
        if (group_.rank == 0 && !report(options_, coast_)) status = 1;
        continue;
      }
      const auto member = static_cast<int>(task);
      const Outcome outcome = outcome_of(member);
      MPIX_Queue_done(group_.comm, queue, task, &outcome);
      if (!outcome.is_passed_over() && member % ((options_.members + 9) / 10) == 0)
        say(fmt::format("member {} is done", member));
    }
  }

 private:
  Outcome outcome_of(int member) {
    if (member > 0 && is_out_of_time()) return {};
    const auto old = folder_ == Folder::kOld ? read_old_outcome(group_.comm, member) : std::nullopt;
    return old ? *old : compute(member);
  }

  Outcome compute(int member) {
    faults::at(faults::kDrawn);
    Tile tile(coast_, Storm(coast_, options_.seed, member), Tiling(group_.size),
              halo_.begin(member));
    tally_ = {};
    State state{fmt::format("{}/{}", options_.queue, member), tile, tally_};
    int step = state.restore(group_.comm);
    if (step == 0 && folder_ == Folder::kOld)
      step = read_old_tile(group_.comm, member, coast_, tile, tally_.progress);
    if (step > 0)
      say(fmt::format("member {} resumes from its checkpoint at step {}", member, step));
    tally_.begin(step, options_.job_rank);

    const int first_step = step;
    for (double last = now(); step < coast_.steps;) {
      faults::at(faults::kStep);
      halo_.send(tile, step);
      if (halo_.unlocks_late() && step > first_step) state.offer(group_.comm, step);
      halo_.receive(tile);
      tile.advance(step++);
      options_.sleep();
      const double before = std::exchange(last, now());
      tally_.count_step(step, coast_.steps, last - before);
      if (!halo_.unlocks_late() && step < coast_.steps) state.offer(group_.comm, step);
    }
    halo_.end();
    faults::at(faults::kHandIn);
    return tally_.combine(group_.comm, tile.result());
  }

  // By the clock of the group's first rank.
  bool is_out_of_time() {
    if (options_.seconds == 0 || is_late_) return is_late_;
    is_late_ = now() > started_ + options_.seconds;
    MPI_Bcast(&is_late_, 1, MPI_CXX_BOOL, 0, group_.comm);
    return is_late_;
  }

  void say(const std::string& text) const {
    if (group_.rank == 0) fmt::print(stderr, "{}\n", text);
  }

  const Options& options_;
  const Folder folder_ = open_folder(options_);
  const Coast coast_{options_};
  const Group group_{options_};
  Tally tally_;
  Halo halo_{options_, coast_, group_, tally_};
  const double started_ = now();
  bool is_late_ = false;
};

}  // namespace
}  // namespace ensemble

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const ensemble::Options options = ensemble::parse_options(argc, argv);
  ensemble::faults::arm(options.faults, options.job_rank, options.attempt);
  ensemble::faults::at(ensemble::faults::kStart);
  const int status = ensemble::Ensemble(options).run();
  MPI_Finalize();
  return status;
}
