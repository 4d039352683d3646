// Large puts, gets, accumulates, messages and sums, all different and all recorded, for check.py.
// Usage: cargo_workload folder=DIR [seconds=30] [seed=1] [kib=100000] [rest=0] [bursts=0]
// [slot=320] `slot` is the longest transfer in KiB, and `bursts` the least number of epochs. The
// other settings are those of ../workload.cpp.
#include <sys/wait.h>

#include <deque>

#include "audit/cargo/hold.hpp"
#include "audit/cargo/post.hpp"

namespace audit::cargo {
namespace {

// The child must get a copy of every window, and its stores must stay its own.
void fork_a_vandal(Carrier& carrier, std::deque<Hold>& holds) {
  Trip& trip = carrier.diary.add(Trip{kFork});
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child == 0) {
    const bool copied = std::ranges::all_of(holds, &Hold::guards_stand);
    for (Hold& hold : holds) hold.spoil();
    _exit(copied ? 0 : 1);
  }
  int status = 0;
  CHECK(waitpid(child, &status, 0) == child);
  trip.end(status);
}

bool advance_all(std::deque<Series>& series, bool stopping) {
  bool going = false;
  for (Series& one : series) going |= one.advance(stopping);
  return going;
}

void work(Carrier& carrier, std::deque<Hold>& holds, Settings& settings) {
  std::deque<Series> series;
  series.emplace_back(carrier, kSum, 0);
  for (int route = 0; route < kRoutes; route++) {
    for (Kind kind : {kSend, kReceive}) series.emplace_back(carrier, kind, route);
  }
  test::Stint stint = stint_of(settings);
  const Word rest = std::stoul(settings["rest"]);
  bool told = false;
  for (int epochs = std::stoi(settings["bursts"]); --epochs >= 0 || stint.lasts();) {
    holds[carrier.below(kWindows)].epoch(static_cast<int>(carrier.below(kRoutes)));
    if (carrier.below(4) == 0) advance_all(series, false);
    if (carrier.below(500) == 0) fork_a_vandal(carrier, holds);
    if (rest) usleep(carrier.below(2 * rest));
    const int answer = told || carrier.below(8) ? MPI_SUCCESS : holds[0].ask_own();
    if (answer == MPI_SUCCESS) continue;
    // An expelled rank goes on for a while, to see what its calls and its memory then do.
    carrier.diary.add(Trip{kTold}).end(answer);
    for (Hold& hold : holds) hold.dump(false);
    told = true;
    stint = test::Stint(1);
  }
  while (advance_all(series, true)) usleep(200);
}

void run(Settings settings) {
  const Place place = find_place();
  Diary diary = open_diary(settings, place);
  Carrier carrier{diary, place.rank, place.ranks, std::stoul(settings["slot"]) * 128,
                  std::mt19937_64(std::stoi(settings["seed"]) * 100'003 + place.rank)};
  std::deque<Hold> holds;
  for (int index = 0; index < kWindows; index++) holds.emplace_back(carrier, index);
  announce_ready(place);

  work(carrier, holds, settings);
  const bool met = survivors_meet();
  for (Hold& hold : holds) hold.dump(met);
  diary.finish(met ? Diary::kAgreed : Diary::kOutcast);
  for (Hold& hold : holds) hold.free();
}

}  // namespace
}  // namespace audit::cargo

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  audit::cargo::run(audit::read_settings(argc, argv, {{"kib", "100000"}, {"slot", "320"}}));
  return MPI_Finalize();
}
