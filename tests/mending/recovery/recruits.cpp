// Spawns recruits, merges them with the survivors, and numbers them.
#include "recovery/recruits.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <string>

#include "recovery/survivors.hpp"

namespace ensemble {

#ifdef TIDELOCK

namespace {

int size_of(MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  return size;
}

int spawn_this_program(int count, MPI_Comm& recruits) {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> argv;
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  return MPI_Comm_spawn(argv[0], &argv[1], count, MPI_INFO_NULL, 0, survivors(), &recruits,
                        MPI_ERRCODES_IGNORE);
}

// Making a communicator succeeds on all survivors or on none.
bool merge(MPI_Comm both_sides, bool is_recruit) {
  MPI_Comm_set_errhandler(both_sides, MPI_ERRORS_RETURN);
  MPI_Comm all = MPI_COMM_NULL;
  const bool is_merged = succeeded(MPI_Intercomm_merge(both_sides, is_recruit, &all));
  MPI_Comm_free(&both_sides);
  if (is_merged) set_survivors(all);
  return is_merged;
}

}  // namespace

// Listing the failed takes time for each of them, so a long list is looked at less often.
bool needs_recruits() {
  constexpr double kRestPerFailedRank = 1e-3;
  static double next_look = 0;
  if (now() < next_look) return false;
  MPI_Group failed;
  int count = 0;
  MPIX_Comm_get_failed(survivors(), &failed);
  MPI_Group_size(failed, &count);
  MPI_Group_free(&failed);
  if (3 * count > size_of(survivors())) return true;
  next_look = now() + count * kRestPerFailedRank;
  return false;
}

// If there is no room for all that are missing, there is at least the room that substitutes had.
bool start_recruits(int full_size, int substitutes) {
  for (int most = full_size;;) {
    int freed = 0;
    together([&] {
      return !checked(MPI_Allreduce(&substitutes, &freed, 1, MPI_INT, MPI_SUM, survivors()));
    });
    const int count = std::min(most, full_size - size_of(survivors()));
    if (count == 0) return false;
    MPI_Comm recruits = MPI_COMM_NULL;
    const int error = spawn_this_program(count, recruits);
    if (succeeded(error) && merge(recruits, false)) return true;
    if (error == MPI_ERR_SPAWN) most = count > freed ? freed : count * 3 / 4;
  }
}

bool report_for_duty() {
  MPI_Comm parent = MPI_COMM_NULL;
  MPI_Comm_get_parent(&parent);
  return merge(parent, true);
}

void enrol(bool is_recruit) {
  const int own = is_recruit ? -1 : world_rank();
  const std::array<double, 2> known{is_recruit ? 0.0 : world_size(), is_recruit ? 0 : now()};
  std::array<double, 2> most{};
  std::vector<int> ranks;
  together([&] {
    ranks.resize(size_of(survivors()));
    return !checked(MPI_Allgather(&own, 1, MPI_INT, ranks.data(), 1, MPI_INT, survivors())) &&
           !checked(MPI_Allreduce(known.data(), most.data(), 2, MPI_DOUBLE, MPI_MAX, survivors()));
  });
  for (int next = static_cast<int>(most[0]); int& rank : ranks) {
    if (rank < 0) rank = next++;
  }
  set_regulars(survivors(), std::move(ranks));
  if (is_recruit) set_clock(most[1]);
}

#else

bool needs_recruits() { return false; }
bool start_recruits(int, int) { return false; }
bool report_for_duty() { return false; }
void enrol(bool) {}

#endif

}  // namespace ensemble
