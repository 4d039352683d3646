// A storm-surge ensemble. Groups of ranks draw members from a shared queue until all are done.
#include "faults.hpp"
#include "member.hpp"
#include "recovery/gathering.hpp"
#include "recovery/queue.hpp"
#include "report/report.hpp"

namespace ensemble {
namespace {

constexpr double kIdleSeconds = 0.5;

// The captain's turn between two members.
[[noreturn]] void lead(Crew& crew, Queue& queue, Logbook& logbook) {
  for (;; crew.rest(kIdleSeconds)) {
    const int member = queue.draw();
    if (member == Queue::kAllDone) crew.finish();
    if (member != Queue::kNothingYet) crew.assign(member);
    if (crew.member() != Order::kIdle) crew.assign(Order::kIdle);
    logbook.mark(false);
  }
}

void work(const Options& options, const Coast& coast, int seat, Crew& crew, Queue& queue,
          Logbook& logbook) {
  for (bool had_work = false;;) {
    try {
      crew.take_order();
      const bool has_work = crew.aboard() && crew.member() != Order::kIdle;
      if (std::exchange(had_work, has_work) != has_work) logbook.mark(has_work);
      if (has_work) {
        const Result result = compute_member(options, coast, seat, crew, logbook);
        if (seat == crew.captain()) {
          queue.add(crew.member(), result);
          logbook.count_member(crew.member());
        }
      }
      if (seat == crew.captain()) lead(crew, queue, logbook);
      crew.await_order();
    } catch (const NewOrder&) {
      continue;
    } catch (const Finished&) {
      return logbook.mark(false);
    }
  }
}

bool run(const Options& options) {
  const Coast coast(options);
  const Placement placement(options);
  Logbook logbook(options, placement);
  Crew crew(options, placement, letter_capacities(coast));
  Queue queue(options, placement, [&](int group) { return crew.has_life(group); });
  Gathering gathering;
  faults::arm(options.faults);
  start_clock();

  Report report(options, coast, placement, logbook, crew.window_bytes());
  do {
    crew.start(gathering.survivors());
    work(options, coast, placement.seat(), crew, queue, logbook);
  } while (!gathering.publish(queue, report));
  return report.passed();
}

}  // namespace
}  // namespace ensemble

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const bool passed = ensemble::run(ensemble::parse_options(argc, argv));
  MPI_Finalize();
  return passed ? 0 : 1;
}
