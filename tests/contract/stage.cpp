// Cues, faults and the program's entry point.
#include "stage.hpp"

#include <signal.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace test {
namespace {

struct Place {
  int pid;
  int group;
};
std::vector<Place> places;

std::filesystem::path path_of(const std::string& cue) { return option("cues", ".") + "/" + cue; }

template <class Condition>
void poll_until(const std::string& what, Condition condition) {
  const double began = now();
  while (!condition()) {
    CHECK_MSG(now() - began < 90, "waited in vain for %s", what.c_str());
    sleep_for(0.002);
  }
}

void send_signal(int victim, const std::string& kind, int number) {
  const bool alone = kind == "kill" || kind == "pause";
  CHECK_EQ(kill(alone ? places[victim].pid : -places[victim].group, number), 0);
}

// A stop reaches a process's other threads only once one of them has had a core.
bool has_stopped(int pid) {
  std::error_code gone;
  const std::string tasks = "/proc/" + std::to_string(pid) + "/task";
  for (const auto& task : std::filesystem::directory_iterator(tasks, gone)) {
    std::ifstream status(task.path() / "status");
    std::string word;
    while (status >> word && word != "State:") continue;
    if (status >> word && (word == "R" || word == "S" || word == "D")) return false;
  }
  return true;
}

}  // namespace

void cue(const std::string& name, double value) {
  const auto draft = path_of("draft." + std::to_string(me));
  std::ofstream(draft) << std::fixed << value;
  std::filesystem::rename(draft, path_of(name));
}

bool cued(const std::string& name) { return std::filesystem::exists(path_of(name)); }

double await(const std::string& name) {
  poll_until(name, [&] { return cued(name); });
  double value = 0;
  std::ifstream(path_of(name)) >> value;
  return value;
}

void meet(const std::string& name) {
  cue(name + "." + std::to_string(me));
  for (int rank = 0; rank < ranks; ++rank) await(name + "." + std::to_string(rank));
}

void doom(int rank) { cue("doomed." + std::to_string(rank)); }
bool process_lives(int rank) { return kill(places[rank].pid, 0) == 0; }
bool same_machine(int a, int b) { return places[a].group == places[b].group; }

double inject(int victim, const std::string& kind) {
  for (int rank = 0; rank < ranks; ++rank) {
    if (kind == "crash" ? same_machine(rank, victim) : kind == "kill" && rank == victim) doom(rank);
  }
  if (kind == "isolate") {
    cue("isolate", victim);
    cue("fault", await("isolated"));
    return await("fault");
  }
  const double time = now();
  if (victim == me) cue("fault", time);
  send_signal(victim, kind, is_fatal(kind) ? SIGKILL : SIGSTOP);
  if (kind == "freeze" && !same_machine(victim, me)) {
    poll_until("the engine to stop", [&] { return has_stopped(places[victim].group); });
  }
  if (victim != me) cue("fault", time);
  return time;
}

double wake(int victim, const std::string& kind) {
  if (kind == "isolate") {
    cue("heal");
    await("healed");
  } else if (!is_fatal(kind)) {
    send_signal(victim, kind, SIGCONT);
  }
  cue("woken");
  return await("woken");
}

int cause_of(const std::string& kind) {
  if (is_fatal(kind)) return MPIX_RECLAIM_FAILED;
  return kind == "pause" ? MPIX_RECLAIM_PAUSED : MPIX_RECLAIM_UNREACHABLE;
}

void await_failure(int rank) {
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, rank, 999, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
              MPIX_ERR_PROC_FAILED);
}

void await_failure_at_target(int rank) {
  const std::string name = "mourned." + std::to_string(rank);
  await_failure(rank);
  if (me == kTarget) cue(name);
  await(name);
}

void await_cell(const Window& window, int cell, Cell value) {
  poll_until("cell " + std::to_string(cell), [&] { return window.peek(cell) == value; });
}

void open_epoch(const Window& window) {
  const std::string kind = option("lock", "exclusive");
  if (kind == "all" || kind == "all_nocheck") {
    CHECK_MPI(MPI_Win_lock_all(kind == "all" ? 0 : MPI_MODE_NOCHECK, window.win));
  } else {
    CHECK_MPI(window.lock(kTarget, kind == "shared" ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE,
                          kind == "nocheck" ? MPI_MODE_NOCHECK : 0));
  }
}

int close_epoch(const Window& window) {
  if (option("lock", "").starts_with("all")) return error_class_of(MPI_Win_unlock_all(window.win));
  return window.unlock(kTarget);
}

std::vector<Report> take_over(const Window& window) {
  CHECK_MPI(window.lock(kTarget));
  return window.reports(kTarget);
}

void leave_report(Window& window) {
  if (me == holder) {
    window.hold(kTarget);
    CHECK_MPI(window.put(kTarget, 1, 7));
    await("never");
  } else if (me == kTarget) {
    await_cell(window, 1, 7);
    inject(holder, "kill");
  }
  await_failure_at_target(holder);
}

}  // namespace test

int main(int argc, char** argv) {
  using namespace test;
  join_job(argc, argv);
  if (number("swap", 0) != 0) std::swap(holder, next);
  const Place here{getpid(), getpgrp()};
  places.resize(ranks);
  CHECK_MPI(MPI_Allgather(&here, 2, MPI_INT, places.data(), 2, MPI_INT, MPI_COMM_WORLD));
  meet("placed");
  sleep_for(number("lead", 0));  // moves the case against the engines' timers
  run_case(argc, argv);
  CHECK_MPI(MPI_Finalize());
  // The job survives a rank that crashes, so its status alone does not show that checks ran.
  cue("done." + std::to_string(me));
}
