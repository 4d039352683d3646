// Each member has one checkpoint: its group's tiles while it runs, and then its outcome.
// Tiles fit only a group of the size that saved them. So a group that finds another size's keeps
// its own aside, under a second name, since the next round or job may have that size again.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "outcome.hpp"
#include "recovery/lasting_memory.hpp"
#include "recovery/note.hpp"

#ifdef TIDELOCK

namespace ensemble {

class Saves {
 public:
  explicit Saves(const Coast& coast) : coast_(coast) {}

  // Collective over the group. These return false, or no step, if a failure interrupted them.
  bool open(MPI_Comm group);
  std::optional<int> restore(int member, Tile& tile, Progress& progress);  // 0 if there is none
  bool begin(int member, int step, Tile& tile, const Progress& progress);
  void close();

  bool await(double seconds);  // the last save, for no longer than this
  bool is_saving() const { return saving_ != MPI_REQUEST_NULL; }
  bool finish();
  void revoke();  // frees those who are saving or restoring

  // For the captain.
  void write_to_disk(int member) const;
  std::optional<Outcome> find(int member);
  void keep(const Outcome& outcome);
  void pass_on_outcomes();  // as far as that needs no wait
  void abandon();           // what has not been saved yet

 private:
  std::string name_of_tiles(std::int64_t member) const;
  void save_next_outcome();

  const Coast& coast_;
  MPI_Win win_ = MPI_WIN_NULL;
  LastingMemory memory_;
  std::size_t doubles_ = 0;
  int seats_ = 0;
  std::set<std::int64_t> aside_;  // members
  MPI_Request saving_ = MPI_REQUEST_NULL;
  std::deque<Outcome> unsaved_;
  std::optional<Note<Outcome>> reader_, writer_;
};

}  // namespace ensemble

#endif
