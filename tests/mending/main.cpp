// A storm-surge ensemble. Groups of ranks draw members from shared queues until all are done.
#include <cstdlib>
#include <numeric>
#include <utility>

#include "faults.hpp"
#include "member.hpp"
#include "recovery/folder.hpp"
#include "recovery/queue.hpp"
#include "recovery/recruits.hpp"
#include "report/report.hpp"

namespace ensemble {
namespace {

constexpr int kUnfinished = 75;  // EX_TEMPFAIL: the same command goes on

// For a rank that cannot tell whether any regular is left. If it finalized, the job would succeed
// even without one. This way its status rests on the others.
[[noreturn]] void end_as_lost() { std::exit(0); }

class Ensemble {
 public:
  explicit Ensemble(Options options) : options_(std::move(options)) {}

  // Returns this process's exit status.
  int run() {
    const Birth how = birth();
    if (how == Birth::kSubstitute) {
      if (team_.start_as_substitute()) work();
      if (!team_.has_parted_whole() && !has_finished(round_.terms.start_date)) end_as_lost();
      return 0;
    }
    if (how == Birth::kLaunched) {
      faults::arm(options_.faults, world_rank(), 1);
      plan_first_round();
    } else if (report_for_duty()) {
      enrol(true);
      plan_round(false);  // in case that no older rank is left
    } else {
      end_as_lost();
    }
    assemble();
    for (bool starts_clock = how == Birth::kLaunched;; starts_clock = false) {
      play_round(starts_clock);
      if (round_.members.empty()) return finish();
      if (round_.terms.is_stopped) return kUnfinished;
      if (has_work_for_recruits() && start_recruits(round_.terms.full_size, team_.substitutes())) {
        enrol(false);
        assemble();
      }
    }
  }

 private:
  int finish() {
    const bool any_lost = std::ssize(members_of(survivors())) < world_size();
    if (any_lost && round_.terms.keeps_whole && options_.spares == 0 && is_first_survivor())
      record_finish(round_.terms.start_date);
    return report_.passed() ? 0 : 1;
  }

  void plan_round(bool is_first) {
    round_.terms = {.start_date = date(),
                    .deadline = options_.seconds,
                    .full_size = world_size(),
                    .is_first = is_first,
                    .keeps_whole = !is_first};
    round_.members.resize(options_.members);
    std::iota(round_.members.begin(), round_.members.end(), 0);
  }

  void plan_first_round() {
    const Folder folder = open_folder(options_);
    plan_round(folder != Folder::kContinued);
    round_.terms.has_folder = folder != Folder::kNone;
    round_.terms.keeps_whole = round_.terms.has_folder || options_.keeps_groups_whole();
  }

  // Collective over the regulars, whenever there are new ones.
  void assemble() {
    together([&] { return round_.share(); });
    if (round_.terms.has_folder) catch_sigterm();
    placement_.find_machines();
    logbook_.open_window();
    if (!round_.terms.keeps_whole) crew_.open_window();
    queue_.open_window();
    if (!round_.terms.keeps_whole) crew_.open_links();
  }

  // A round after the first has the members that were halted, or whose tickets or results were
  // lost.
  void play_round(bool starts_clock) {
    together([&] {
      placement_.seat_only(members_of(survivors()));
      if (!round_.terms.keeps_whole) crew_.start(placement_.mates());
      queue_.start();
      return team_.form();
    });
    if (starts_clock) set_clock(0);
    if (team_.start()) work();
    while (team_.stand_by()) work();
    together([&] {
      const bool any_lost = std::ssize(members_of(survivors())) < world_size();
      return report_.publish(queue_.outcomes(any_lost), round_);
    });
  }

  bool has_work_for_recruits() const {
    return round_.terms.keeps_whole && options_.spares == 0 &&
           round_.members.size() * options_.group > members_of(survivors()).size();
  }

  // Until this rank's group finds no member left, or halts.
  void work() {
    for (bool has_seat = true; has_seat;) {
      bool is_finished = true;
      try {
        follow_orders();
      } catch (const Halted&) {
        logbook_.mark(false);
      } catch (const Broken&) {
        is_finished = false;
      }
      if (is_finished && team_.has_substitutes())
        is_finished = logbook_.collect(team_.comm(), crew_.captain(), team_.is_substitute());
      has_seat = team_.settle(is_finished);
      if (has_seat && crew_.is_captain()) queue_.remind_hosts(crew_.latest_member());
    }
    logbook_.mark(false);
  }

  void follow_orders() {
    for (;;) {
      try {
        const bool has_order = crew_.take_order();
        const bool has_work = has_order && crew_.aboard() && crew_.member() != Order::kIdle;
        if (logbook_.has_work() != has_work) logbook_.mark(has_work);
        if (!has_order) return crew_.await_delivery();
        if (has_work) {
          const Outcome outcome =
              compute_member(options_, round_.terms.start_date, coast_, crew_, team_, logbook_);
          if (crew_.is_captain()) hand_in(outcome);
        }
        if (crew_.is_captain()) lead();
        crew_.await_order();
      } catch (const NewOrder&) {
        continue;
      }
    }
  }

  void hand_in(const Outcome& outcome) {
    team_.save(outcome);
    queue_.hand_in(outcome);
    logbook_.count_member(crew_.member());
  }

  // The captain's turn between two members.
  [[noreturn]] void lead() {
    crew_.await_majority();
    if (team_.must_halt()) crew_.finish();
    while (const std::optional<int> member = queue_.draw()) {
      const std::optional<Outcome> outcome = team_.saved_outcome(*member);
      if (!outcome) crew_.assign(*member);
      queue_.hand_in(*outcome);
    }
    logbook_.count_empty_queues();
    team_.forgo_last_saves();
    crew_.finish();
  }

  const Options options_;
  const Coast coast_{options_};
  Round round_;
  Placement placement_{options_, round_.terms};
  Logbook logbook_{options_, placement_};
  Crew crew_{options_, placement_, letter_capacities(coast_)};
  Team team_{options_, round_.terms, coast_, placement_, crew_, logbook_};
  Queue queue_{options_, placement_, round_};
  Report report_{options_, coast_, placement_, logbook_, crew_.window_bytes()};
};

}  // namespace
}  // namespace ensemble

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  const int status = ensemble::Ensemble(ensemble::parse_options(argc, argv)).run();
  MPI_Finalize();
  return status;
}
