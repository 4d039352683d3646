// Each rank saves and restores names of its own without rest. Whenever the file `cue=FILE` has a
// new number, it also restores what every rank saved at the start, and tells of its longest call
// since the last time. It ends once that file is gone.
#include <algorithm>
#include <filesystem>
#include <functional>
#include <utility>

#include "state/model.hpp"
using namespace test;

namespace {

constexpr int kNames = 6;

double longest = 0;
std::vector<std::uint64_t> state(2000);

void timed(const std::function<void()>& call) {
  const double began = now();
  call();
  longest = std::max(longest, now() - began);
}

void save(const std::string& name, MPI_Count step) {
  for (std::size_t i = 0; i < state.size(); ++i) state[i] = value_at(0, step, name.size(), i);
  timed([&] { CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, name.c_str(), step)); });
}

void expect(const std::string& name, MPI_Count step) {
  std::ranges::fill(state, 0);
  timed([&] { CHECK_EQ(restore(name.c_str(), MPI_COMM_SELF), step); });
  for (std::size_t i = 0; step >= 0 && i < state.size(); ++i)
    CHECK(state[i] == value_at(0, step, name.size(), i));
}

std::string name_of(const char* kind, int rank, int index) {
  return kind + std::to_string(rank * kNames + index);
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  CHECK_MPI(MPIX_State_protect("state", state.data(), state.size(), MPI_UINT64_T));
  for (int i = 0; i < kNames; ++i) save(name_of("kept", me, i), me);
  barrier();
  announce_ready();
  const std::string file = option("cue", "");
  int told = 0;
  for (MPI_Count step = 0; std::filesystem::exists(file); ++step, sleep_for(0.02)) {
    int cue = told;
    std::ifstream(file) >> cue;
    for (int i = 0; i < kNames; ++i) {
      expect(name_of("own", me, i), step - 1);
      save(name_of("own", me, i), step);
      expect(name_of("never", me, i), -1);
    }
    if (cue <= told) continue;
    for (int rank = 0; rank < ranks; ++rank) {
      for (int i = 0; i < kNames; ++i) expect(name_of("kept", rank, i), rank);
    }
    printf("rank %d round %d took %.3f\n", me, told = cue, std::exchange(longest, 0));
  }
  int all = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &all);
  return leave_job();
}
