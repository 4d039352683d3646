// Runs until it is stopped, and prints each step into a buffer. The ranks form `groups`, which keep
// in step, and begin to offer at different steps so that they never meet together.
//   server=1  the last rank makes no State call
//   quick=N   the first N steps take no time
//   seldom=S  "seldom" is offered at the first step, and then once more S seconds after the cue
//   lock=1    each offer is made under a lock that all teams need, but for every seventh
//   dies=1    each attempt is killed after 100 steps, or 500 if it found no save
#include <csignal>

#include "state/model.hpp"
using namespace test;

int main(int argc, char** argv) {
  options["errors"] = "fatal";
  join_job(argc, argv);
  int team = 0;
  int teams = 0;
  int attempt = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  const int groups = static_cast<int>(number("groups", 1));
  const int own = number("server", 0) != 0 && me == ranks - 1 ? groups : me * groups / ranks;
  MPI_Comm group = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, own, me, &group);
  if (own == groups) {
    for (;;) barrier();
  }
  int place = 0;
  MPI_Comm_rank(group, &place);
  MPI_Win window = MPI_WIN_NULL;
  if (number("lock", 0) != 0 && me == 0) MPIX_Win_open("turn", 8, 8, MPI_INFO_NULL, &window);

  const std::string name = "run" + std::to_string(team) + "." + std::to_string(own);
  Model model(1000);
  MPI_Count step = restore(name.c_str(), group);
  if (step >= 0) model.check(step);
  if (place == 0) printf("%s found %lld\n", name.c_str(), static_cast<long long>(step));
  FILE* log = fopen((name + "." + std::to_string(attempt) + ".log").c_str(), "a");
  for (int i = 0; i < number("quick", 0); ++i) MPIX_State_offer(group, name.c_str(), ++step);
  const int last = step >= 0 ? 100 : 500;
  for (int i = 1;; ++i) {
    model.set(++step);
    sleep_for(0.01);
    barrier();
    if (place == 0) fprintf(log, "%lld\n", static_cast<long long>(step));
    const bool locks = window != MPI_WIN_NULL && i % 7 != 0;
    if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window), MPI_Win_flush(0, window);
    if (i > 7 * own) MPIX_State_offer(group, name.c_str(), step);
    if (locks) MPI_Win_unlock(0, window);
    if (number("seldom", 0) != 0 && (i == 1 || i == 40 + 100 * number("seldom", 0)))
      MPIX_State_offer(group, "seldom", step);
    if (number("dies", 0) != 0 && i == last) CHECK(raise(SIGKILL) == 0);
    if (i == 40 && me == 0) printf("team %d runs\n", team);
  }
}
