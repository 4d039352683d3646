// Keeps a group whole with substitutes or spares, and its member's state in checkpoints. Unless the
// round's terms ask for that, it does nothing, and the crew goes on without a rank that is lost.
#pragma once

#include <optional>

#include "recovery/crew.hpp"
#include "recovery/saves.hpp"
#include "report/logbook.hpp"

namespace ensemble {

// Thrown in all ranks of a group that has saved its member, and leaves it to another round or job.
struct Halted {};

class Team {
 public:
  Team(const Options& options, Round::Terms& terms, const Coast& coast, Placement& placement,
       Crew& crew, Logbook& logbook);

  // Collective over the survivors, before a round. False if a failure interrupted it.
  bool form();
  // Each of these returns whether this rank has a seat, and so work to do.
  bool start();
  bool start_as_substitute();
  bool stand_by();  // as a spare, until the round is over for all
  // Collective over the group's survivors. If all are finished it parts, and otherwise it is
  // mended.
  bool settle(bool finished);

  // Collective over the group. They may throw Broken, and the second Halted.
  int resume(Tile& tile, Progress& progress);  // returns the step at which the tile now is
  void after(int step, Tile& tile, const Progress& progress);

  // For the captain.
  bool must_halt() const;
  std::optional<Outcome> saved_outcome(int member);
  void save(const Outcome& outcome);
  void forgo_last_saves();
  int substitutes() const { return substitutes_; }  // when the group parted; 0 on other ranks

  MPI_Comm comm() const { return comm_; }
  bool is_substitute() const { return is_substitute_; }
  bool has_parted_whole() const { return has_parted_whole_; }
  bool has_substitutes() const { return regulars_ < std::ssize(ranks_); }

 private:
  MPI_Comm comm_ = MPI_COMM_NULL;
  bool is_substitute_ = false;
  bool has_parted_whole_ = false;
  std::vector<int> ranks_;  // by seat
  int regulars_ = 0;
  int substitutes_ = 0;

#ifdef TIDELOCK
  bool mend(int member);
  bool take_seats(int& member);
  bool has_captain();
  void part();
  bool wants_meeting();
  bool is_save_due() const;
  void meet(int step, Tile& tile, const Progress& progress);
  void save(int step, Tile& tile, const Progress& progress);
  bool has_refuge();
  bool must_leave(int seat) const;
  void evict_if_slow();
  void evict(int seat);

  const Options& options_;
  Round::Terms& terms_;
  const Coast& coast_;
  Placement& placement_;
  Crew& crew_;
  Logbook& logbook_;
  Saves saves_;
  // In the first round a member can have a checkpoint only if it was interrupted here.
  int interrupted_ = Order::kIdle;
  double saved_at_ = 0;
  std::optional<double> outcome_saved_at_;
  double looked_at_ = 0;
  bool has_saved_for_sigterm_ = false;
  bool is_tolerated_ = false;
  std::uint32_t evicted_ = 0;    // a bit for each seat
  std::uint32_t tolerated_ = 0;  // seats that were filled on a slow machine, for lack of room
#endif
};

}  // namespace ensemble
