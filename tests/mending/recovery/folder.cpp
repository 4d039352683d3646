// The settings are a checkpoint too. It is on disk before any other is taken.
#include "recovery/folder.hpp"

#include <fmt/format.h>

#include <array>
#include <csignal>

#include "recovery/note.hpp"

namespace ensemble {
namespace {

volatile std::sig_atomic_t got_sigterm = 0;

}  // namespace

void catch_sigterm() {
  struct sigaction action {};
  action.sa_handler = [](int) { got_sigterm = 1; };
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
}

bool is_asked_to_stop() { return got_sigterm != 0; }

#ifdef TIDELOCK

namespace {

constexpr const char* kName = "ensemble";
constexpr const char* kFinish = "finished";
constexpr int kRefused = -1;
constexpr int kOldestVersion = 2;

struct Settings {
  std::int64_t format = kStoredVersion;
  std::array<char, 248> text{};
};

// All that a member's result depends on. Members may be added to a run.
Settings settings_of(const Options& o) {
  Settings settings;
  o.model_options().copy(settings.text.data(), settings.text.size() - 1);
  return settings;
}

int refuse(std::string_view reason) {
  fmt::print(stderr, "The checkpoint folder {}. Nothing in it was changed.\n", reason);
  return kRefused;
}

int look_at_folder(const Settings& ours) {
  if (MPIX_Checkpoint_sync(kName) == MPI_ERR_UNSUPPORTED_OPERATION) return int(Folder::kNone);
  Note<Settings> note;
  const int error = note.restore(kName);
  const auto store_ours = [&] {
    note.begin_save(kName, ours, 0);
    note.await_save();
    succeeded(MPIX_Checkpoint_sync(kName));
  };
  if (error == MPIX_ERR_NO_CHECKPOINT) {
    store_ours();
    return int(Folder::kNew);
  }
  const Settings& theirs = note.value();
  if (error || theirs.format < kOldestVersion || theirs.format > ours.format)
    return refuse("is from another program or release");
  if (theirs.text != ours.text) {
    return refuse(fmt::format("holds a run with {}, and this one has {}", theirs.text.data(),
                              ours.text.data()));
  }
  if (theirs.format < ours.format) store_ours();  // so that an older program refuses the new tiles
  fmt::print(stderr, "Going on with the run in the checkpoint folder.\n");
  return int(Folder::kContinued);
}

}  // namespace

Folder open_folder(const Options& options) {
  int found = 0;
  together([&] {
    if (is_first_survivor()) found = look_at_folder(settings_of(options));
    return !checked(MPI_Bcast(&found, 1, MPI_INT, 0, survivors()));
  });
  if (found != kRefused) return Folder(found);
  MPI_Finalize();
  std::exit(2);
}

void record_finish(double start_date) {
  Note<double> note;
  note.begin_save(kFinish, start_date, 0);
  note.await_save();
}

bool has_finished(double start_date) {
  Note<double> note;
  return note.restore(kFinish) == MPI_SUCCESS && note.value() == start_date;
}

#else

void record_finish(double) {}
bool has_finished(double) { return false; }
Folder open_folder(const Options&) { return Folder::kNone; }

#endif

}  // namespace ensemble
