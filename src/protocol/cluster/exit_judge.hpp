// How far a world's ranks have come, and what its exit status should be.
#pragma once

#include <map>

#include "protocol/cluster/datagram.hpp"
#include "protocol/cluster/membership.hpp"

namespace tidelock::protocol::cluster {

class ExitJudge {
 public:
  static constexpr std::int32_t kSaveInDoubt = -2;  // in place of an exit code

  ExitJudge(const Directory& directory, WorldId world, MachineId self);

  const Directory& directory() const { return directory_; }
  const WorldProgress& progress() const { return progress_; }
  const MachineSet& has_ranks() const { return has_ranks_; }
  // Whether a machine can be lost after MPI_Finalize, when results are often written.
  bool needs_every_end() const {
    return progress_.initialized && !(progress_.tolerant && progress_.noticed);
  }
  const LocalProgress& local() const { return local_; }

  void grow(std::size_t machines);
  // Returns whether the progress changed.
  bool merge(const WorldProgress& other);
  // Worlds that ranks asked for are one program with the first. So they start with its handlers,
  // and their handlers count for it. A survivor makes good the losses of its own world, for which
  // MPI_Finalize waits. It makes good those of other worlds only if it has outlived every loss.
  void inherit(const WorldProgress& first);
  void adopt(const WorldProgress& later);
  void set_local(const LocalProgress& progress);
  void note_rank_end(const RankEnd& end);
  void note_late_end(const RankEnd& end);
  void note_outlived(const std::optional<OutlivedLosses>& losses);
  // These three are for the first world's judge, which keeps count for its whole family.
  void count_failure(Rank rank);
  void count_lost_machines(const ExitJudge& later, const MachineSet& final);
  OutlivedLosses losses_so_far(const MachineSet& final, const MachineSet& absent) const;
  // Only once this machine knows that all have finalized. So whoever can see a connection close
  // because the job is over already knows that this may happen.
  void note_ended(const MachineSet& final, const MachineSet& crashed);
  void note_end_held();
  void note_worlds_abandoned() { progress_.worlds_abandoned = true; }

  // In a program that never calls MPI_Init, a rank that exits has not failed, unless another
  // asked for it.
  bool is_failure(const RankEnd& end) const;

  // This machine's parent in a tree of the machines that are not final, once it and all below it
  // are in `done`. Gossip would bring the progress to the root too, but not within milliseconds.
  std::optional<MachineId> parent_if_done(const MachineSet& done, const MachineSet& final) const;

  // The most telling loss of a rank or a machine, even if it is excused.
  std::optional<Verdict> loss(const MachineSet& final, const MachineSet& crashed) const;
  // The verdict on a program without error handlers, if it has lost a rank or a machine.
  std::optional<Verdict> fatal_loss(const MachineSet& final, const MachineSet& crashed) const;
  // The verdict for an abort. One that follows a death takes that death's status.
  Verdict first_cause(const Verdict& abort, const MachineSet& final,
                      const MachineSet& crashed) const;
  // The verdict once every machine has ended or is final.
  Verdict verdict(const MachineSet& final, const MachineSet& crashed) const;
  bool makes_losses_good(const MachineSet& final) const;
  // See Verdict::leftovers.
  MachineSet holders_of_output(const MachineSet& final) const;
  Verdict exit_verdict() const;
  Verdict cut_off_verdict(const MachineSet& missing) const;
  Verdict expelled_verdict() const;
  Verdict unheard_verdict() const;

 private:
  bool has_outlived_all(const MachineSet& final) const;
  std::optional<OutlivedLosses> checked_outlived(const MachineSet& final) const;
  MachineSet lost_machines(const MachineSet& final) const;
  std::optional<LostMachine> lost_machine(const MachineSet& final, const MachineSet& crashed) const;
  void forget_released_ends();
  void note_exit(MachineId machine, std::int32_t code);
  const std::string& name(MachineId machine) const { return directory_.machine(machine).name; }

  const Directory& directory_;
  const WorldEntry& world_;
  const MachineId self_;
  MachineSet has_ranks_;
  LocalProgress local_;
  WorldProgress progress_;
  std::map<MachineId, std::uint32_t> failures_;
  MachineSet lost_by_later_worlds_;
};

}  // namespace tidelock::protocol::cluster
