// Keeps a group whole with spares, and its member's state in checkpoints. Unless the options ask
// for either, it does nothing, and the crew goes on without a rank that is lost.
#pragma once

#include <future>
#include <string>

#include "model/tile.hpp"
#include "recovery/crew.hpp"

namespace ensemble {

class Team {
 public:
  Team(const Options& options, const Coast& coast, Placement& placement, Crew& crew)
      : options_(options), coast_(coast), placement_(placement), crew_(crew) {}

  // Collective over the pool, before a round. False if a failure interrupted it.
  bool form(MPI_Comm pool, int round);
  // Each of these returns whether this rank has a seat, and so work to do.
  bool start();
  bool stand_by();  // as a spare, until the round is over for all
  // Collective over the group's survivors. If all are finished it parts, and otherwise it is
  // mended.
  bool settle(bool finished);

  // Collective over the group, and may throw Broken. Returns the step at which the tile now is.
  int resume(Tile& tile);
  // A save that takes long, as for a silent machine, goes on in a thread, and later ones are left
  // out until it is over.
  void save(int step, Tile& tile);

 private:
  void mend(int member);
  bool take_seats(int& member);
  bool finish_saving();  // false if a failure interrupted it
  std::string checkpoint_name() const;

  const Options& options_;
  const Coast& coast_;
  Placement& placement_;
  Crew& crew_;
  MPI_Comm pool_ = MPI_COMM_NULL;
  MPI_Comm comm_ = MPI_COMM_NULL;
  MPI_Win state_ = MPI_WIN_NULL;
  double* saved_ = nullptr;  // this rank's part of it
  std::string name_;         // of the latest checkpoint that this group saved
  std::future<int> saving_;
  // A member can have a checkpoint only if it was interrupted, here or in an earlier round.
  int interrupted_ = Order::kIdle;
  int round_ = 0;
};

}  // namespace ensemble
