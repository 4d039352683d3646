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

bool strikes_machine(const std::string& kind) { return kind != "kill" && kind != "pause"; }

void send_signal(int victim, const std::string& kind, int number) {
  CHECK_EQ(kill(strikes_machine(kind) ? -places[victim].group : places[victim].pid, number), 0);
}

// The kernel's letter for the state of a thread. One that is gone, or is being reaped, counts as a
// zombie.
char thread_state(const std::string& thread) {
  std::ifstream status("/proc/" + thread + "/status");
  std::string word;
  while (status >> word && word != "State:") continue;
  return status >> word && word != "X" ? word[0] : 'Z';
}

// A stop reaches a process's other threads only once one of them has had a core.
bool has_stopped(int pid) {
  std::error_code gone;
  const std::string process = std::to_string(pid);
  for (const auto& task : std::filesystem::directory_iterator("/proc/" + process + "/task", gone)) {
    const char state = thread_state(task.path().filename());
    if (state != 'T' && state != 'Z') return false;
  }
  return thread_state(process) == 'T';
}

// The stagehand removes the cue once the job's status shows the fact.
void await_in_status(const std::string& fact, int rank) {
  const std::string name = "until." + fact + std::to_string(rank) + "." + std::to_string(gettid());
  cue(name);
  poll_until(name, [&] { return !cued(name); });
}

}  // namespace

void cue(const std::string& name, double value) {
  const auto draft = path_of("draft." + std::to_string(gettid()));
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

void await_queued(int rank) { await_in_status("queued", rank); }
void await_waiting(int rank) { await_in_status("waiting", rank); }

void cue_call(const std::string& name) { cue(name, gettid()); }

void await_blocked(const std::string& name) {
  const std::string thread = std::to_string(static_cast<int>(await(name)));
  poll_until("a sleep after " + name, [&] { return thread_state(thread) == 'S'; });
}

void await_stopped(int victim, const std::string& kind) {
  const Place place = places[victim];
  poll_until("the " + kind + " of rank " + std::to_string(victim), [&] {
    return has_stopped(place.pid) && (!strikes_machine(kind) || has_stopped(place.group));
  });
}

void doom(int rank) { cue("doomed." + std::to_string(rank)); }
bool process_lives(int rank) { return kill(places[rank].pid, 0) == 0; }
bool same_machine(int a, int b) { return places[a].group == places[b].group; }

double inject(int victim, const std::string& kind) {
  for (int rank = 0; rank < ranks; ++rank) {
    if (kind == "crash" ? same_machine(rank, victim) : kind == "kill" && rank == victim) doom(rank);
  }
  CHECK_MSG(thread_state(std::to_string(places[victim].pid)) != 'Z', "rank %d had ended", victim);
  cue("struck." + kind + "." + std::to_string(victim));
  if (kind == "isolate") {
    cue("isolate", victim);
    cue("fault", await("isolated"));
    return await("fault");
  }
  const double time = now();
  if (victim == me) cue("fault", time);
  send_signal(victim, kind, is_fatal(kind) ? SIGKILL : SIGSTOP);
  if (victim == me) {
    CHECK_MSG(cued("waking." + std::to_string(me)), "ran on after its own %s", kind.c_str());
  } else {
    if (!is_fatal(kind)) await_stopped(victim, kind);
    cue("fault", time);
  }
  return time;
}

double wake(int victim, const std::string& kind) {
  if (kind == "isolate") {
    cue("heal");
    await("healed");
  } else if (!is_fatal(kind)) {
    await_stopped(victim, kind);
    cue("waking." + std::to_string(victim));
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

int state_of(int rank) {
  int state = -1;
  CHECK_MPI(MPIX_Comm_rank_state(MPI_COMM_WORLD, rank, &state));
  return state;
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
