// A storm-surge ensemble. Groups of ranks draw members from shared queues until all are done.
#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>

#include "faults.hpp"
#include "member.hpp"
#include "recovery/queue.hpp"
#include "report/report.hpp"

namespace ensemble {
namespace {

// The captain's turn between two members.
[[noreturn]] void lead(Crew& crew, Queue& queue) {
  crew.await_majority();
  if (const std::optional<int> member = queue.draw()) crew.assign(*member);
  crew.finish();
}

// Until this rank's group finds no member left.
void work(const Options& options, const Coast& coast, Crew& crew, Team& team, Queue& queue,
          Logbook& logbook) {
  for (bool had_work = false;;) {
    try {
      if (!crew.take_order()) {
        logbook.count_end_of_round();
        had_work = false;
        crew.await_delivery();
        if (team.settle(true)) continue;
        return;
      }
      const bool is_captain = crew.seat() == crew.captain();
      const bool has_work = crew.aboard() && crew.member() != Order::kIdle;
      if (std::exchange(had_work, has_work) != has_work) logbook.mark(has_work);
      if (has_work) {
        const Result result = compute_member(options, coast, crew, team, logbook);
        if (is_captain) {
          queue.hand_in(crew.member(), result);
          logbook.count_member(crew.member());
        }
      }
      if (is_captain) lead(crew, queue);
      crew.await_order();
    } catch (const NewOrder&) {
      continue;
    } catch (const Broken&) {
      team.settle(false);
    }
  }
}

bool run(const Options& options) {
  faults::arm(options.faults);
  const Coast coast(options);
  Placement placement(options);
  Logbook logbook(options, placement);
  Crew crew(options, placement, letter_capacities(coast));
  Team team(options, coast, placement, crew);
  Queue queue(options, placement);
  Report report(options, coast, placement, logbook, crew.window_bytes());
  crew.open_links();

  // A round after the first has the members whose tickets or results were lost.
  std::vector<int> missing(options.members);
  std::iota(missing.begin(), missing.end(), 0);
  for (int round = 0; !missing.empty(); ++round) {
    together([&] {
      placement.seat_only(members_of(survivors()));
      crew.start(placement.mates());
      queue.start(missing, round == 0 ? options.seconds : 0);
      return team.form(survivors(), round);
    });
    if (round == 0) start_clock();
    if (team.start()) work(options, coast, crew, team, queue, logbook);
    while (team.stand_by()) work(options, coast, crew, team, queue, logbook);
    together([&] {
      const bool any_lost = std::ssize(members_of(survivors())) < world_size();
      return report.publish(survivors(), queue.results(any_lost), missing);
    });
  }
  return report.passed();
}

}  // namespace
}  // namespace ensemble

int main(int argc, char** argv) {
  const bool saves_in_a_thread = std::any_of(argv, argv + argc, [](std::string_view word) {
    return word.starts_with("--checkpoint-every");
  });
  int provided = 0;
  MPI_Init_thread(&argc, &argv, saves_in_a_thread ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE,
                  &provided);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  const bool passed = ensemble::run(ensemble::parse_options(argc, argv));
  MPI_Finalize();
  return passed ? 0 : 1;
}
