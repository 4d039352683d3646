// Teams of one rank, or the ranks of one world, which share nothing but a mirrored window.
#include <csignal>
#include <deque>
#include <filesystem>

#include "mirrors/mirror.hpp"

using namespace test;

namespace {

int team = 0;
int attempt = 0;

void await_file(const std::string& name) {
  poll_until(name, [&] { return std::filesystem::exists(name); });
}

}  // namespace

// Team 1 holds the lock until the test strikes it.
CASE(a_stranger_loses_its_lock) {
  Mirror window;
  if (team == 1 && attempt == 1) {
    CHECK_MPI(window.lock(0));
    CHECK_MPI(window.put(0, 2, 7));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    printf("process %d holds the lock\n", getpid());
    await_file("repaired");
    CHECK_CLASS(window.unlock(0), MPIX_ERR_LOCK_LOST);
  } else if (team == 0) {
    await_file("struck");
    const std::vector<Report> reports = (CHECK_MPI(window.lock(0)), window.reports(0));
    printf("granted at %f\n", now());
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, 1);
    CHECK_EQ(reports[0].cause, number("cause", 0));
    CHECK_RANGES(reports[0].ranges, {2 * kCell, kCell});
    CHECK_MPI(MPIX_Win_repaired(window.win, 0));
    CHECK_MPI(window.unlock(0));
    std::ofstream("repaired").put('\n');
  }
}

// Each attempt goes on from the last one's count, which it printed only once that was saved.
CASE(count_until_told) {
  Mirror window;
  Cell saved = 0;
  std::ifstream("count" + std::to_string(team)) >> saved;
  for (bool is_first = true; !std::filesystem::exists("stop"); is_first = false) {
    Cell drawn = -1;
    int error = MPIX_ERR_LOCK_RECLAIMED;  // another's cell is no concern of this rank's
    while (error == MPIX_ERR_LOCK_RECLAIMED) {
      error = window.epoch(
          0, [&] { window.draw(team, &drawn); }, MPI_LOCK_SHARED);
    }
    CHECK_MPI(error);
    CHECK(is_first ? drawn >= saved : drawn == saved);
    saved = drawn + 1;
    std::ofstream("draft" + std::to_string(team)) << saved;
    std::filesystem::rename("draft" + std::to_string(team), "count" + std::to_string(team));
    sleep_for(0.002);
  }
}

// Prints the number that it has drawn.
CASE(draw_once) {
  Mirror window;
  Cell drawn = -1;
  CHECK_MPI(window.epoch(0, [&] { window.draw(0, &drawn); }));
  printf("drew %ld\n", drawn);
}

// Rank 2 is frozen while the others save a write and then crash.
CASE(a_copy_that_was_left_behind_is_not_served) {
  Mirror window;
  announce_ready();
  if (me == 0) {
    await_file("frozen");
    CHECK_MPI(window.write_epoch(0, 1, 5));
    printf("rank 0 has saved\n");
  }
  await_file("woken");
  Cell found = 0;
  CHECK_CLASS(window.read_epoch(0, 1, &found), MPIX_ERR_PROC_FAILED);
}

// Every machine hosts some of the windows, so both others have word for that of the last rank.
CASE(a_host_that_was_left_out_by_all_is_seen_to_crash) {
  std::deque<Mirror> windows;
  for (int i = 0; i < 12; ++i)
    CHECK_MPI(windows.emplace_back(std::to_string(i)).write_epoch(0, 1, 4));
  sleep_for(1);  // long after its last word, a host has two good lifelines to each neighbour again
  announce_ready();
  await_file("frozen");
  for (Mirror& window : windows) CHECK_MPI(window.write_epoch(0, 1, 5));
  printf("rank %d has saved\n", me);
  poll_until("the crash", [] {
    int state = -1;
    CHECK_MPI(MPIX_Comm_rank_state(MPI_COMM_WORLD, ranks - 1, &state));
    return state == MPIX_RANK_FAILED;
  });
}

int main(int argc, char** argv) {
  int teams = 0;
  join_job(argc, argv);
  CHECK_MPI(MPIX_Team_info(&team, &teams, &attempt));
  if (teams == 1) team = me;
  run_case(argc, argv);
  return leave_job();
}
