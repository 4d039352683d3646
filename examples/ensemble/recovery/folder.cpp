// The checkpoint "ensemble" has the version that began the run, and the model's options.
#include "recovery/folder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "recovery/state.hpp"

#ifdef TIDELOCK

namespace ensemble {
namespace {

constexpr const char* kSettings = "ensemble";
constexpr int kOldestVersion = 2;

struct Settings {
  std::int64_t version = kStoredVersion;
  std::array<char, 248> text{};
};

// Returns the error of `call` if that is one of `expected`. Any other is fatal.
int allowing(std::initializer_list<int> expected, MPI_Comm comm, const auto& call) {
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  const int error = call();
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_ARE_FATAL);
  if (error && std::ranges::count(expected, error) == 0) MPI_Comm_call_errhandler(comm, error);
  return error;
}

// The step of a segment that was saved from a window; -1 if there is none, 0 if it does not fit.
int read_segment(const std::string& name, int rank, void* into, std::size_t size) {
  auto bytes = static_cast<MPI_Count>(size);
  MPI_Count step = 0;
  const int error = allowing({MPIX_ERR_NO_CHECKPOINT, MPI_ERR_ARG}, MPI_COMM_SELF, [&] {
    return MPIX_State_read(name.c_str(), rank, "", 0, into, &bytes, &step);
  });
  if (error == MPIX_ERR_NO_CHECKPOINT) return -1;
  return error || bytes != MPI_Count(size) ? 0 : std::max(static_cast<int>(step), 1);
}

int sync_settings() {
  return allowing({MPIX_ERR_NO_CHECKPOINT, MPI_ERR_UNSUPPORTED_OPERATION}, MPI_COMM_SELF,
                  [] { return MPIX_Checkpoint_sync(kSettings); });
}

// Version 0 stands for no folder, and -1 for another program's.
Settings read_or_store(const Options& options, Settings settings) {
  if (sync_settings() == MPI_ERR_UNSUPPORTED_OPERATION) return {0};
  const int found = read_segment(kSettings, 0, &settings, sizeof settings);
  if (found < 0 && options.job_rank == 0 && options.seconds == 0) {
    MPI_Win win;
    MPI_Win_create(&settings, sizeof settings, 1, MPI_INFO_NULL, MPI_COMM_SELF, &win);
    MPIX_Win_checkpoint(win, kSettings, 0);
    MPI_Win_free(&win);
    sync_settings();
  }
  return found == 0 ? Settings{-1} : settings;
}

}  // namespace

Folder open_folder(const Options& options) {
  Settings ours;
  options.model_options().copy(ours.text.data(), ours.text.size() - 1);
  Settings theirs = rank_in(MPI_COMM_WORLD) == 0 ? read_or_store(options, ours) : ours;
  MPI_Bcast(&theirs, sizeof theirs, MPI_BYTE, 0, MPI_COMM_WORLD);
  if (theirs.version == 0) return Folder::kOurs;
  const auto refuse = [&](const std::string& reason) {
    leave(options, 2, "The checkpoint folder " + reason + ". Nothing in it was changed.\n");
  };
  if (options.seconds > 0) refuse("cannot keep a run with --seconds; use mpiexec --timeout");
  if (theirs.version < kOldestVersion || theirs.version > kStoredVersion)
    refuse("is from another program or release");
  if (theirs.text != ours.text) {
    refuse(fmt::format("holds a run with {:.247}, and this one has {}", theirs.text.data(),
                       ours.text.data()));
  }
  return theirs.version < kStoredVersion ? Folder::kOld : Folder::kOurs;
}

int State::restore(MPI_Comm group) {
  protect(MPI_BYTE);
  MPI_Count step = 0;
  const auto call = [&] { return MPIX_State_restore(group, name.c_str(), &step); };
  return allowing({MPI_ERR_SIZE}, group, call) ? 0 : std::max(static_cast<int>(step), 0);
}

// "member-N" had the outcome of a member that was done.
std::optional<Outcome> read_old_outcome(MPI_Comm group, int member) {
  struct {
    std::int64_t member = 0;
    Result result;
    Progress progress;
  } old;
  const std::string name = fmt::format("member-{}", member);
  int step = rank_in(group) == 0 ? read_segment(name, 0, &old, sizeof old) : 0;
  MPI_Bcast(&step, 1, MPI_INT, 0, group);
  return step > 0 ? std::optional(Outcome{old.result, old.progress, {}}) : std::nullopt;
}

// Before that it had each rank's tile, the times of its progress but for the end's, and the
// version. Version 2 left that last number at 0.
int read_old_tile(MPI_Comm group, int member, const Coast& coast, Tile& tile, Progress& progress) {
  const int rank = rank_in(group);
  std::vector<double> saved(Tile::state_length(coast, Tiling(size_of(group)), rank) +
                            Progress::kParts + 1);
  int step = read_segment(fmt::format("member-{}", member), rank, saved.data(),
                          saved.size() * sizeof(double));
  MPI_Allreduce(MPI_IN_PLACE, &step, 1, MPI_INT, MPI_MIN, group);
  if (step <= 0) return 0;
  const double* times = tile.load_state(saved.data(), saved.back() == 0);
  std::copy_n(times, Progress::kParts, progress.times.begin());
  return step;
}

}  // namespace ensemble

#endif
