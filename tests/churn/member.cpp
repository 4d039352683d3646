// An unchanged model for `tidelock ensemble`, with a restart file, which records its life in
// `folder=`. Its answer is that of ensemble.py's `answer`. Some first attempts fail by themselves.
#include <cstdio>
#include <filesystem>

#include "churn/log.hpp"

using namespace test;

int main(int argc, char** argv) {
  join_job(argc, argv);
  const int member = std::stoi(variable("TIDELOCK_MEMBER"));
  const int attempt = std::stoi(variable("TIDELOCK_ATTEMPT"));
  Log log(option("folder", ""));
  log.set("member", member);
  log.set("attempt", attempt);
  log.set("rank", me);
  log.set("job", std::stoi(variable("CHURN_JOB")));
  log.set("slot", std::stoi(variable("TIDELOCK_LOCAL_RANK")));
  log.set("cause", variable("TIDELOCK_CAUSE"));
  log.set("previous", variable("TIDELOCK_PREVIOUS"));
  log.set("folder", std::filesystem::current_path().string());
  long long step = 0;
  long long value = member;
  if (std::ifstream restart{"restart"}) CHECK(restart >> step >> value);
  log.note("start", {{"size", ranks}, {"step", step}});
  while (step < static_cast<long long>(number("steps", 0))) {
    value = value * (me + 2) + ++step;
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
    value %= 1'000'000'007;
    log.note("step");
    if (me == 0) {
      std::ofstream("restart.new") << step << ' ' << value << '\n';
      std::filesystem::rename("restart.new", "restart");
    }
    if (attempt == 1 && step == 3 && member % 11 == 3) MPI_Abort(MPI_COMM_WORLD, 7);
    if (attempt == 1 && step == 3 && member % 11 == 7) return leave_job();
    sleep_for(0.02 * (1 + member % 5));
  }
  if (me == 0) printf("answer %lld\n", value);
  log.note("finalize");
  return leave_job();
}
