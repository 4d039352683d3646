// An outcome replaces its member's tiles under the same name. That is one step, so a power cut
// leaves one or the other.
#include "recovery/saves.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "faults.hpp"
#include "recovery/folder.hpp"

#ifdef TIDELOCK

namespace ensemble {
namespace {

std::string name_of(std::int64_t member) { return fmt::format("member-{}", member); }

}  // namespace

std::string Saves::name_of_tiles(std::int64_t member) const {
  return aside_.contains(member) ? fmt::format("{}-on-{}", name_of(member), seats_)
                                 : name_of(member);
}

// A segment has the tile's state, the times of its progress but for the end's, and the version.
// Version 2 left that last number at 0.
bool Saves::open(MPI_Comm group) {
  int seat = 0;
  MPI_Comm_rank(group, &seat);
  MPI_Comm_size(group, &seats_);
  doubles_ = Tile::state_length(coast_, Tiling(seats_), seat) + Progress::kParts + 1;
  const std::size_t bytes = doubles_ * sizeof(double);
  if (!succeeded(memory_.create_window(bytes, MPI_INFO_NULL, group, win_))) return false;
  MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
  return true;
}

std::optional<int> Saves::restore(int member, Tile& tile, Progress& progress) {
  if (!finish()) return {};
  MPI_Count step = 0;
  aside_.erase(member);
  int error = MPIX_Win_restore(win_, name_of(member).c_str(), &step);
  if (error == MPI_ERR_SIZE) {
    aside_.insert(member);
    error = MPIX_Win_restore(win_, name_of_tiles(member).c_str(), &step);
  }
  if (error == MPIX_ERR_NO_CHECKPOINT || error == MPI_ERR_SIZE) return 0;
  if (!succeeded(error)) return {};
  const double* saved = memory_.as<double>();
  const bool is_by_rows = saved[doubles_ - 1] == 0;
  std::copy_n(tile.load_state(saved, is_by_rows), Progress::kParts, progress.times.begin());
  return static_cast<int>(step);
}

bool Saves::begin(int member, int step, Tile& tile, const Progress& progress) {
  if (!finish()) return false;
  double* saved = memory_.as<double>();
  std::copy_n(progress.times.begin(), Progress::kParts, tile.store_state(saved));
  saved[doubles_ - 1] = kStoredVersion;
  faults::at(faults::kSave);
  return succeeded(MPIX_Win_icheckpoint(win_, name_of_tiles(member).c_str(), step, &saving_));
}

void Saves::close() {
  finish();
  if (win_ != MPI_WIN_NULL) MPI_Win_free(&win_);
  while (!unsaved_.empty()) save_next_outcome();
  if (writer_) writer_->await_save();
}

// It counts its naps, so that a pause of this rank takes little of the time.
bool Saves::await(double seconds) {
  constexpr std::chrono::duration<double> kNap(0.001);
  for (auto naps = static_cast<int>(seconds / kNap.count());; --naps) {
    int is_over = 0;
    if (!succeeded(MPI_Test(&saving_, &is_over, MPI_STATUS_IGNORE))) return false;
    if (is_over || naps == 0) return true;
    std::this_thread::sleep_for(kNap);
  }
}

bool Saves::finish() { return succeeded(MPI_Wait(&saving_, MPI_STATUS_IGNORE)); }

void Saves::revoke() { succeeded(MPIX_Win_revoke(win_)); }

void Saves::write_to_disk(int member) const {
  const int error = MPIX_Checkpoint_sync(name_of_tiles(member).c_str());
  if (error != MPIX_ERR_NO_CHECKPOINT) succeeded(error);  // then a later job has an older one
}

std::optional<Outcome> Saves::find(int member) {
  if (!reader_) reader_.emplace();
  return reader_->restore(name_of(member)) ? std::nullopt : std::optional(reader_->value());
}

void Saves::keep(const Outcome& outcome) {
  pass_on_outcomes();
  unsaved_.push_back(outcome);
}

void Saves::abandon() {
  unsaved_.clear();
  if (await(0) && is_saving()) revoke();
}

// An outcome must not overtake its member's last save. If that failed, the crew finds out why.
void Saves::pass_on_outcomes() {
  while (!unsaved_.empty() && await(0) && !is_saving() && !(writer_ && writer_->is_saving()))
    save_next_outcome();
}

void Saves::save_next_outcome() {
  if (!writer_) writer_.emplace();
  const std::int64_t member = unsaved_.front().member;
  writer_->begin_save(name_of(member), unsaved_.front(), coast_.steps);
  unsaved_.pop_front();
  if (!aside_.contains(member)) return;
  writer_->await_save();
  const int error = MPIX_Checkpoint_drop(name_of_tiles(member).c_str());
  if (error != MPIX_ERR_NO_CHECKPOINT) succeeded(error);
  aside_.erase(member);
}

}  // namespace ensemble

#endif
