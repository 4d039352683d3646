// Rank 0 saves noise again and again until the file "stop" exists, and the others rest.
#include <filesystem>

#include "state/model.hpp"
using namespace test;

CASE(one_rank_saves) {
  Model model(40'000);
  announce_ready();
  for (MPI_Count step = 0; !std::filesystem::exists(option("stop", "")); ++step) {
    sleep_for(0.001);
    if (me != 0) continue;
    model.set(step);
    const auto save = number("offers", 0) != 0 ? MPIX_State_offer : MPIX_State_save;
    CHECK_MPI(save(MPI_COMM_SELF, "run", step));
    printf("step %lld\n", static_cast<long long>(step));
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
