// Merging tallies, and the rules for a job's exit status.
#include "protocol/cluster/outcome.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>

#include "base/tree.hpp"

namespace tidelock::protocol::cluster {
namespace {

// Lower for the loss that more likely caused the others.
auto blame_order(Rank rank, std::int32_t status) {
  return std::tuple(!WIFSIGNALED(status), status == 0, rank, status);
}

std::string describe_end(std::int32_t status) {
  if (!WIFSIGNALED(status)) {
    return fmt::format("exited with status {} without calling MPI_Finalize", WEXITSTATUS(status));
  }
  const char* description = sigdescr_np(WTERMSIG(status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(status),
                     description != nullptr ? description : "unknown");
}

int exit_status_for(std::int32_t status) {
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : std::max(WEXITSTATUS(status), 1);
}

std::optional<LostMachine> lowest(std::optional<LostMachine> a, std::optional<LostMachine> b) {
  return a && b ? std::min(a, b) : std::max(a, b);
}

}  // namespace

Outcome::Outcome(const Job& job, MachineId self)
    : job_(job), self_(self), has_ranks_(job.machines.size()) {
  tally_.finalized = tally_.ended = has_ranks_;
  for (const MachineId machine : job.machine_of) has_ranks_.set(machine);
}

bool Outcome::merge(const Tally& other) {
  if (other == tally_) return false;
  const Tally before = tally_;
  tally_.initialized |= other.initialized;
  tally_.tolerant |= other.tolerant;
  tally_.noticed |= other.noticed;
  tally_.any_survivor |= other.any_survivor;
  tally_.finalized |= other.finalized;
  tally_.ended |= other.ended;
  tally_.lost_machine = lowest(tally_.lost_machine, other.lost_machine);
  note_exit(other.exit_machine, other.exit_code);
  if (other.any_lost) note_rank_end({other.lost_rank, other.lost_status});
  return tally_ != before;
}

void Outcome::set_local(const LocalProgress& progress) {
  local_ = progress;
  tally_.initialized |= progress.initialized;
  tally_.tolerant |= progress.tolerant;
  tally_.noticed |= progress.noticed;
  tally_.any_survivor |= progress.any_survivor;
  if (progress.all_finalized) tally_.finalized.set(self_);
  note_exit(self_, progress.exit_code);
}

void Outcome::note_exit(MachineId machine, std::int32_t code) {
  if (code == 0 || (tally_.exit_code != 0 && tally_.exit_machine <= machine)) return;
  tally_.exit_machine = machine;
  tally_.exit_code = code;
}

void Outcome::note_rank_end(const RankEnd& end) {
  if (tally_.any_lost &&
      blame_order(tally_.lost_rank, tally_.lost_status) <= blame_order(end.rank, end.wait_status)) {
    return;
  }
  tally_.any_lost = true;
  tally_.lost_rank = end.rank;
  tally_.lost_status = end.wait_status;
}

// A program that handles losses is excused this one, which no survivor can notice any more.
void Outcome::note_late_end(const RankEnd& end) {
  if (WIFSIGNALED(end.wait_status) && !tally_.tolerant) note_rank_end(end);
}

// The loss travels with the end that rests on it. Whoever hears of the one must count the other,
// even if it has also heard the lost machine finalize.
void Outcome::note_ended(const MachineSet& final, const MachineSet& crashed) {
  if (!tally_.ended.test_set(self_)) tally_.lost_machine = lost_machine(final, crashed);
}

bool Outcome::is_failure(const RankEnd& end) const {
  return tally_.initialized || WIFSIGNALED(end.wait_status);
}

std::optional<MachineId> Outcome::parent_if_done(const MachineSet& done,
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

std::optional<LostMachine> Outcome::lost_machine(const MachineSet& final,
                                                 const MachineSet& crashed) const {
  const auto machine = ((final & has_ranks_) - tally_.finalized).find_first();
  if (machine == MachineSet::npos) return tally_.lost_machine;
  return lowest(tally_.lost_machine,
                LostMachine{static_cast<MachineId>(machine), !crashed[machine]});
}

std::optional<Verdict> Outcome::loss(const MachineSet& final, const MachineSet& crashed) const {
  if (tally_.any_lost && is_failure({tally_.lost_rank, tally_.lost_status})) {
    return Verdict{
        exit_status_for(tally_.lost_status),
        fmt::format("rank {} on {} {}", tally_.lost_rank, name(job_.machine_of[tally_.lost_rank]),
                    describe_end(tally_.lost_status))};
  }
  const std::optional<LostMachine> lost = lost_machine(final, crashed);
  if (!lost) return std::nullopt;
  const auto [machine, expelled] = *lost;
  const auto& homes = job_.machine_of;
  return Verdict{
      1, fmt::format("rank {} on {} was lost when that machine {}",
                     std::find(homes.begin(), homes.end(), machine) - homes.begin(), name(machine),
                     expelled ? "fell silent and was expelled" : "crashed")};
}

std::optional<Verdict> Outcome::fatal_loss(const MachineSet& final,
                                           const MachineSet& crashed) const {
  if (tally_.tolerant) return std::nullopt;
  std::optional<Verdict> lost = loss(final, crashed);
  if (lost && tally_.initialized) lost->reason += ", and the program has set no error handler";
  return lost;
}

Verdict Outcome::verdict(const MachineSet& final, const MachineSet& crashed) const {
  if (auto fatal = fatal_loss(final, crashed)) return *fatal;
  if (tally_.exit_code != 0) {
    return {tally_.exit_code, fmt::format("a rank on {} exited with status {}",
                                          name(tally_.exit_machine), tally_.exit_code)};
  }
  std::optional<Verdict> lost = loss(final, crashed);
  if (!lost || (tally_.any_survivor && tally_.noticed)) return {};
  lost->reason += tally_.any_survivor ? ", and no survivor noticed: the results may be incomplete"
                                      : ", and no rank survived to finalize";
  return *lost;
}

Verdict Outcome::cut_off_verdict(const MachineSet& missing) const {
  return {1, fmt::format("lost contact with {} of {} machines, {} among them, and no majority is "
                         "left to expel them",
                         missing.count(), missing.size(), name(missing.find_first()))};
}

Verdict Outcome::expelled_verdict() const {
  return {1, fmt::format("{} was expelled from the job, which could not reach it", name(self_))};
}

}  // namespace tidelock::protocol::cluster
