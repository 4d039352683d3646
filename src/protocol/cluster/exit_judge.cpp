// Merging the machines' progress, and the rules for a world's exit status.
#include "protocol/cluster/exit_judge.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/format.hpp"
#include "base/tree.hpp"
#include "protocol/cluster/outlived.hpp"

namespace tidelock::protocol::cluster {
namespace {

// Lower for the loss that more likely caused the others.
auto blame_order(Rank rank, std::int32_t status) {
  return std::tuple(!WIFSIGNALED(status), status == 0, rank, status);
}

std::string describe_end(std::int32_t status) {
  if (!WIFSIGNALED(status)) {
    return formatted("exited with status {} without calling MPI_Finalize", WEXITSTATUS(status));
  }
  return formatted("was killed by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

int exit_status_for(std::int32_t status) {
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : std::max(WEXITSTATUS(status), 1);
}

std::optional<LostMachine> lowest(std::optional<LostMachine> a, std::optional<LostMachine> b) {
  return a && b ? std::min(a, b) : std::max(a, b);
}

void add(MachineSet& set, MachineId machine) {
  if (machine >= set.size()) set.resize(machine + 1);
  set.set(machine);
}

void add_all(MachineSet& set, const MachineSet& others) {
  for_each_machine(others, [&](MachineId machine) { add(set, machine); });
}

}  // namespace

ExitJudge::ExitJudge(const Directory& directory, WorldId world, MachineId self)
    : directory_(directory),
      world_(directory.world(world)),
      self_(self),
      has_ranks_(directory.machines()) {
  progress_.finalized = progress_.ended = lost_by_later_worlds_ = has_ranks_;
  for (Rank rank = world_.first; rank < world_.end; ++rank)
    has_ranks_.set(directory.machine_of(rank));
}

// MPI_Finalize need not wait for a machine that came after the world.
void ExitJudge::grow(std::size_t machines) {
  resize_all(machines, has_ranks_, progress_.ended, lost_by_later_worlds_);
  if (progress_.outlived) progress_.outlived->resize(machines);
  progress_.finalized.resize(machines, true);
}

bool ExitJudge::merge(const WorldProgress& other) {
  if (other == progress_) return false;
  const WorldProgress before = progress_;
  progress_.initialized |= other.initialized;
  progress_.has_mpi_program |= other.has_mpi_program;
  progress_.tolerant |= other.tolerant;
  progress_.window_handler |= other.window_handler;
  progress_.communicates |= other.communicates;
  progress_.has_savers |= other.has_savers;
  progress_.may_be_cut_short |= other.may_be_cut_short;
  progress_.noticed |= other.noticed;
  progress_.worlds_abandoned |= other.worlds_abandoned;
  progress_.any_survivor |= other.any_survivor;
  progress_.unfinished_queue = std::max(progress_.unfinished_queue, other.unfinished_queue);
  add_all(progress_.leftovers, other.leftovers);
  progress_.finalized |= other.finalized;
  progress_.ended |= other.ended;
  add_all(progress_.ends_held, other.ends_held);
  forget_released_ends();
  progress_.lost_machine = lowest(progress_.lost_machine, other.lost_machine);
  note_outlived(other.outlived);
  note_exit(other.exit_machine, other.exit_code);
  if (other.any_lost) note_rank_end({other.lost_rank, other.lost_status});
  return progress_ != before;
}

void ExitJudge::inherit(const WorldProgress& first) {
  progress_.tolerant |= first.tolerant;
  progress_.window_handler |= first.window_handler;
}

void ExitJudge::adopt(const WorldProgress& later) {
  inherit(later);
  note_outlived(later.outlived);
  progress_.any_survivor |= later.any_survivor;
  add_all(progress_.leftovers, later.leftovers);
}

void ExitJudge::set_local(const LocalProgress& progress) {
  local_ = progress;
  progress_.initialized |= progress.initialized;
  progress_.has_mpi_program |= progress.has_mpi_program;
  progress_.tolerant |= progress.tolerant;
  progress_.window_handler |= progress.window_handler;
  progress_.communicates |= progress.communicates || progress.any_survivor;
  progress_.has_savers |= progress.has_savers;
  progress_.may_be_cut_short |= progress.may_be_cut_short;
  progress_.noticed |= progress.noticed;
  progress_.any_survivor |= progress.any_survivor;
  progress_.unfinished_queue = std::max(progress_.unfinished_queue, progress.unfinished_queue);
  if (progress.leftovers) add(progress_.leftovers, self_);
  if (progress.all_finalized) progress_.finalized.set(self_);
  note_exit(self_, progress.exit_code);
}

void ExitJudge::note_exit(MachineId machine, std::int32_t code) {
  if (code == 0 || (progress_.exit_code != 0 && progress_.exit_machine <= machine)) return;
  progress_.exit_machine = machine;
  progress_.exit_code = code;
}

void ExitJudge::note_rank_end(const RankEnd& end) {
  if (progress_.any_lost && blame_order(progress_.lost_rank, progress_.lost_status) <=
                                blame_order(end.rank, end.wait_status)) {
    return;
  }
  progress_.any_lost = true;
  progress_.lost_rank = end.rank;
  progress_.lost_status = end.wait_status;
}

// This is a loss like any other, which a handler alone does not excuse. A signal that the rank
// brought on itself is as good as an exit code, which nothing excuses.
void ExitJudge::note_late_end(const RankEnd& end) {
  if (!WIFSIGNALED(end.wait_status)) return;
  note_rank_end(end);
  if (!progress_.tolerant) return;
  constexpr std::array kOwnFaults{SIGSEGV, SIGBUS, SIGABRT, SIGFPE, SIGILL,
                                  SIGTRAP, SIGSYS, SIGXFSZ, SIGPIPE};
  if (std::ranges::count(kOwnFaults, WTERMSIG(end.wait_status)) > 0) {
    note_exit(directory_.machine_of(end.rank), exit_status_for(end.wait_status));
  }
}

void ExitJudge::note_outlived(const std::optional<OutlivedLosses>& losses) {
  if (!progress_.outlived) {
    progress_.outlived = losses;
  } else if (losses) {
    cluster::merge(*progress_.outlived, *losses);
  }
}

void ExitJudge::count_failure(Rank rank) { ++failures_[directory_.machine_of(rank)]; }

void ExitJudge::count_lost_machines(const ExitJudge& later, const MachineSet& final) {
  lost_by_later_worlds_ |= later.lost_machines(final);
}

OutlivedLosses ExitJudge::losses_so_far(const MachineSet& final, const MachineSet& absent) const {
  return outlive({failures_, absent}, final);
}

std::optional<OutlivedLosses> ExitJudge::checked_outlived(const MachineSet& final) const {
  if (!progress_.outlived) return std::nullopt;
  return checked_against(*progress_.outlived,
                         {failures_, lost_machines(final) | lost_by_later_worlds_});
}

bool ExitJudge::has_outlived_all(const MachineSet& final) const {
  const std::optional<OutlivedLosses> outlived = checked_outlived(final);
  return outlived && outlived->lacking.none();
}

bool ExitJudge::makes_losses_good(const MachineSet& final) const {
  return progress_.tolerant && has_outlived_all(final);
}

// The loss travels with the end that rests on it. Whoever hears of the one must count the other,
// even if it has also heard the lost machine finalize.
void ExitJudge::note_ended(const MachineSet& final, const MachineSet& crashed) {
  if (progress_.ended.test_set(self_)) return;
  forget_released_ends();
  progress_.lost_machine = lost_machine(final, crashed);
  progress_.outlived = checked_outlived(final);
}

void ExitJudge::note_end_held() {
  if (!progress_.ended[self_]) add(progress_.ends_held, self_);
}

void ExitJudge::forget_released_ends() {
  for_each_machine(std::exchange(progress_.ends_held, {}), [&](MachineId machine) {
    if (machine < progress_.ended.size() && !progress_.ended[machine])
      add(progress_.ends_held, machine);
  });
}

bool ExitJudge::is_failure(const RankEnd& end) const {
  return progress_.initialized || world_.order != nullptr || WIFSIGNALED(end.wait_status);
}

std::optional<MachineId> ExitJudge::parent_if_done(const MachineSet& done,
                                                   const MachineSet& final) const {
  if (!done[self_]) return std::nullopt;
  std::vector<MachineId> tree;
  for_each_machine(~final, [&](MachineId machine) { tree.push_back(machine); });
  const std::uint32_t place = std::find(tree.begin(), tree.end(), self_) - tree.begin();
  if (place == 0) return std::nullopt;
  // Each level of a subtree is one run of positions.
  for (std::uint32_t first = place, end = place + 1; first < end;) {
    const auto is_done = [&](MachineId machine) { return done[machine]; };
    if (!std::all_of(tree.begin() + first, tree.begin() + end, is_done)) return std::nullopt;
    first = tree_children(first, tree.size()).first;
    end = tree_children(end - 1, tree.size()).second;
  }
  return tree[tree_parent(place)];
}

MachineSet ExitJudge::lost_machines(const MachineSet& final) const {
  const MachineSet& done = needs_every_end() ? progress_.ended : progress_.finalized;
  MachineSet lost(final.size());
  for_each_machine((final & has_ranks_) - done,
                   [&](MachineId machine) { lost[machine] = !directory_.has_retired(machine); });
  return lost;
}

std::optional<LostMachine> ExitJudge::lost_machine(const MachineSet& final,
                                                   const MachineSet& crashed) const {
  const auto machine = lost_machines(final).find_first();
  if (machine == MachineSet::npos) return progress_.lost_machine;
  return lowest(progress_.lost_machine,
                LostMachine{static_cast<MachineId>(machine), !crashed[machine]});
}

std::optional<Verdict> ExitJudge::loss(const MachineSet& final, const MachineSet& crashed) const {
  if (progress_.any_lost && is_failure({progress_.lost_rank, progress_.lost_status})) {
    return Verdict{
        exit_status_for(progress_.lost_status),
        formatted("rank {} on {} {}", progress_.lost_rank - directory_.world(world_.family).first,
                  name(directory_.machine_of(progress_.lost_rank)),
                  describe_end(progress_.lost_status))};
  }
  const std::optional<LostMachine> lost = lost_machine(final, crashed);
  if (!lost) return std::nullopt;
  const auto [machine, expelled] = *lost;
  Rank rank = world_.first;
  while (rank < world_.end && directory_.machine_of(rank) != machine) ++rank;
  return Verdict{1, formatted("rank {} on {} was lost when that machine {}", rank, name(machine),
                              expelled ? "fell silent and was expelled" : "crashed")};
}

std::optional<Verdict> ExitJudge::fatal_loss(const MachineSet& final,
                                             const MachineSet& crashed) const {
  if (progress_.tolerant) return std::nullopt;
  std::optional<Verdict> lost = loss(final, crashed);
  if (lost && progress_.initialized) {
    lost->reason += ", and the program has set no error handler";
    if (!progress_.any_survivor) lost->reason += " (--initial-errhandler sets one from the start)";
  }
  return lost;
}

Verdict ExitJudge::first_cause(const Verdict& abort, const MachineSet& final,
                               const MachineSet& crashed) const {
  if (!abort.follows_death) return abort;
  std::optional<Verdict> lost =
      progress_.tolerant ? loss(final, crashed) : fatal_loss(final, crashed);
  if (!lost) return abort;
  lost->reason += formatted("; then {}", abort.reason);
  return *lost;
}

Verdict ExitJudge::verdict(const MachineSet& final, const MachineSet& crashed) const {
  if (auto fatal = fatal_loss(final, crashed)) return *fatal;
  if (progress_.exit_code != 0) return exit_verdict();
  std::optional<Verdict> lost = loss(final, crashed);
  if (!lost || (progress_.any_survivor && progress_.noticed) || has_outlived_all(final)) return {};
  lost->reason += progress_.any_survivor
                      ? ", and no survivor noticed: the results may be incomplete"
                      : ", and no rank survived to finalize";
  return *lost;
}

// Ranks that never call MPI_Init count as finalized once they have ended.
MachineSet ExitJudge::holders_of_output(const MachineSet& final) const {
  MachineSet holders = progress_.leftovers;
  add_all(holders, progress_.ends_held);
  add_all(holders,
          final & (progress_.initialized ? progress_.ended : progress_.finalized & has_ranks_));
  return holders;
}

Verdict ExitJudge::exit_verdict() const {
  if (progress_.exit_code == LocalProgress::kSaveUnwritten) {
    return {1, "the last save of a checkpoint could not be written to the checkpoint folder"};
  }
  if (progress_.exit_code == LocalProgress::kOutputLost) {
    return {1, formatted("{} lost output that it could write to no file",
                         name(progress_.exit_machine))};
  }
  if (progress_.exit_code == kSaveInDoubt) {
    return {1,
            "so many machines were lost during the last writes that the checkpoint folder may lack "
            "a last save; tidelock checkpoints lists its steps"};
  }
  return {progress_.exit_code, formatted("a rank on {} exited with status {}",
                                         name(progress_.exit_machine), progress_.exit_code)};
}

Verdict ExitJudge::cut_off_verdict(const MachineSet& missing) const {
  return {1, formatted("lost contact with {} of {} machines, {} among them, and no majority is "
                       "left to expel them",
                       missing.count(), missing.size(), name(missing.find_first()))};
}

Verdict ExitJudge::unheard_verdict() const {
  return {1, formatted("every rank has ended, but {} could not tell the other machines, which may "
                       "have counted its ranks as lost",
                       name(self_))};
}

Verdict ExitJudge::expelled_verdict() const {
  return {1, formatted("{} was expelled from the job, which could not reach it", name(self_))};
}

}  // namespace tidelock::protocol::cluster
