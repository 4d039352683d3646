// A team that saves and restores as the file cues/TEAM.ATTEMPT says, or else cues/all. It speaks as
// teams/obedient does, and sets no error handler.
#include <array>
#include <filesystem>
#include <sstream>
#include <utility>

#include "state/model.hpp"
using namespace test;

namespace {

int team = -1;
int teams = -1;
int attempt = -1;

std::string next_cue() {
  std::array<char, 64> text{};
  if (me == 0) {
    const std::string own = "cues/" + std::to_string(team) + "." + std::to_string(attempt);
    std::ifstream(std::filesystem::exists(own) ? own : "cues/all")
        .read(text.data(), text.size() - 1);
  }
  MPI_Bcast(text.data(), text.size(), MPI_CHAR, 0, MPI_COMM_WORLD);
  barrier();
  return text.data();
}

// Each cue is a verb, a name and a step.
void obey(Model& model, const std::string& cue) {
  std::string verb;
  std::string name;
  MPI_Count step = 0;
  std::istringstream(cue) >> verb >> name >> step;
  if (verb == "restore") {
    step = restore(name.c_str());
    if (step >= 0) model.check(step);
    if (me == 0)
      printf("team %d attempt %d found %lld\n", team, attempt, static_cast<long long>(step));
    return;
  }
  model.set(step);
  if (verb == "save") MPIX_State_save(MPI_COMM_WORLD, name.c_str(), step);
  if (verb == "offer") MPIX_State_offer(MPI_COMM_WORLD, name.c_str(), step);
  if (verb == "drop" && me == 0) MPIX_Checkpoint_drop(name.c_str());
  if (verb == "sync" && me == 0) MPIX_Checkpoint_sync(name.c_str());
  model.set(0);
}

}  // namespace

int main(int argc, char** argv) {
  options["errors"] = "fatal";
  join_job(argc, argv);
  MPIX_Team_info(&team, &teams, &attempt);
  {
    Model model(100'000);
    barrier();
    printf("team %d attempt %d rank %d of %d in %d is process %d in group %d on %s\n", team,
           attempt, me, ranks, teams, getpid(), getpgrp(), machine_name().c_str());
    for (std::string last; last != "finish"; sleep_for(0.01)) {
      const std::string cue = next_cue();
      if (cue == std::exchange(last, cue)) continue;
      obey(model, cue);
      printf("team %d attempt %d rank %d obeyed %s\n", team, attempt, me, cue.c_str());
    }
  }
  return leave_job();
}
