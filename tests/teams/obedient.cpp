// A team that meets every 10 ms, and does what the file cues/TEAM.ATTEMPT says, or else cues/all.
// Its state is the number of those meetings. With offers=1 it offers that each time.
// With works=1 it keeps its core busy between them.
#include <mpi-ext.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <iostream>
#include <sstream>
#include <utility>

#include "harness/program.hpp"
using namespace test;

namespace {

int team = -1;
int teams = -1;
int attempt = -1;
MPI_Count meetings = 0;
MPI_Win tickets = MPI_WIN_NULL;
MPI_Comm company = MPI_COMM_WORLD;  // of those that meet

std::string name() { return "team " + std::to_string(team); }

std::string next_cue() {
  std::array<char, 64> text{};
  if (me == 0 || company == MPI_COMM_SELF) {
    const std::string own = "cues/" + std::to_string(team) + "." + std::to_string(attempt);
    std::ifstream(std::filesystem::exists(own) ? own : "cues/all")
        .read(text.data(), text.size() - 1);
  }
  MPI_Bcast(text.data(), text.size(), MPI_CHAR, 0, company);
  MPI_Barrier(company);
  return text.data();
}

void say(const std::string& text) {
  printf("team %d attempt %d rank %d %s\n", team, attempt, me, text.c_str());
}

void obey(const std::string& verb, int number) {
  const bool is_last = me == ranks - 1;
  if (verb == "abort" && is_last) MPI_Abort(MPI_COMM_WORLD, number);
  if (verb == "exit" && is_last) std::exit(number);
  if (verb == "raise" && is_last) CHECK_EQ(raise(number), 0);
  if (verb == "err" && is_last) MPI_Send(nullptr, 0, MPI_INT, ranks, 0, MPI_COMM_WORLD);
  if (verb == "evict" && me == 0) MPIX_Comm_evict(MPI_COMM_WORLD, number);
  if (verb == "open" || verb == "lock")
    MPIX_Win_open("tickets", sizeof meetings, 1, MPI_INFO_NULL, &tickets);
  if (verb == "lock") {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, tickets);
    MPIX_Win_reclaim_count(tickets, 0, &number);
    if (number > 0) MPIX_Win_repaired(tickets, 0);
  }
  if (verb == "lock" || verb == "put") {
    MPI_Put(&meetings, 1, MPI_COUNT, 0, 0, 1, MPI_COUNT, tickets);
    MPI_Win_flush(0, tickets);
  }
  if (verb == "part") company = MPI_COMM_SELF;
  if (verb == "save") MPIX_State_save(MPI_COMM_WORLD, name().c_str(), number);
  if (verb == "read") say("read '" + std::string(std::istreambuf_iterator(std::cin), {}) + "'");
}

void pass_time() {
  if (option("works", "0") != "1") return sleep_for(0.01);
  for (const double until = MPI_Wtime() + 0.01; MPI_Wtime() < until;) continue;
}

void leave(int /*signal*/) { _exit(0); }

}  // namespace

int main(int argc, char** argv) {
  options["errors"] = "fatal";
  join_job(argc, argv);
  if (option("on_sigterm", "") == "exit") CHECK(std::signal(SIGTERM, leave) != SIG_ERR);
  CHECK_MPI(MPIX_Team_info(&team, &teams, &attempt));
  const bool offers = option("offers", "0") == "1";
  if (options.contains("offers")) {
    MPI_Count step = 0;
    MPIX_State_protect("meetings", &meetings, 1, MPI_COUNT);
    MPIX_State_restore(MPI_COMM_WORLD, name().c_str(), &step);
    say("restored step " + std::to_string(step));
    if (offers && step >= 0) CHECK_EQ(meetings, step);
  }
  barrier();
  say("of " + std::to_string(ranks) + " in " + std::to_string(teams) + " is process " +
      std::to_string(getpid()) + " in group " + std::to_string(getpgrp()) + " on " +
      machine_name());
  for (std::string last;; pass_time()) {
    if (offers) MPIX_State_offer(MPI_COMM_WORLD, name().c_str(), ++meetings);
    const std::string cue = next_cue();
    if (cue == std::exchange(last, cue)) continue;
    std::string verb;
    int number = 0;
    std::istringstream(cue) >> verb >> number;
    if (verb == "finish") {
      MPI_Finalize();
      say("finished");
      return me == ranks - 1 ? number : 0;
    }
    obey(verb, number);
    say("obeyed " + cue);
  }
}
