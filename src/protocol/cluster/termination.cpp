#include "protocol/cluster/termination.hpp"

#include <sys/wait.h>

#include "base/format.hpp"
#include "protocol/checkpoint/layout.hpp"

namespace tidelock::protocol::cluster {
namespace {

checkpoint::Layout layout_of(const Directory& directory, Gossip& gossip) {
  using checkpoint::Readiness;
  checkpoint::Layout layout(directory);
  for (MachineId machine = 0; machine < gossip.roster().final().size(); ++machine) {
    layout.set_state(machine, gossip.roster().state(machine));
    if (gossip.health().of(machine).draining) layout.set_readiness(machine, Readiness::kDraining);
    if (!directory.has_joined(machine)) layout.set_readiness(machine, Readiness::kJoining);
  }
  return layout;
}

}  // namespace

bool Termination::must_reset_on_leaving(MachineId machine) const {
  if (machine == self_) return false;
  // An ensemble has no first ranks. A machine that took its end for crashes would run it on alone.
  if (judge_.has_ranks().none() && farewell_ && !farewell_->is_informed(machine)) return true;
  return roster_.state(machine) != MachineState::kLive ||
         (farewell_ && farewell_->may_miss_a_failure(machine));
}

void Termination::receive(MachineId from, const Datagram& datagram, Time now) {
  const std::optional<VerdictNotice>& notice = datagram.notice;
  if (notice && notice->aborted && notice->resigned && !roster_.has_resigned()) return;
  if (datagram.progress && datagram.progress->ended.any()) {
    MachineSet& known = ends_known_to_[from];
    known.resize(datagram.progress->ended.size());
    known |= datagram.progress->ended;
  }
  if (is_running()) {
    if (datagram.progress) progressed_ |= judge_.merge(*datagram.progress);
    if (notice) begin_farewell(*notice, now);
  }
  if (farewell_) farewell_->receive(from, datagram, now);
}

void Termination::grow(std::size_t machines) {
  first_.grow(machines);
  witnesses_.resize(machines);
  for (auto& [machine, ends] : ends_known_to_) ends.resize(machines);
  if (farewell_) farewell_->grow(machines);
}

void Termination::machine_changed(MachineId machine) {
  if (farewell_) farewell_->gone(machine);
  progressed_ = true;
}

void Termination::rank_failed(const RankEnd& end) {
  first_.rank_failed(end);
  progressed_ = true;
}

// An exit closes connections just as a crash does.
void Termination::connection_closed(MachineId machine, Time now) {
  if (farewell_) {
    farewell_->gone(machine);
    if (!farewell_->is_informed(machine)) witnesses_.reset(machine);
  } else if (all_finalized() && (judge_.progress().ended[self_] || !later_.keep_job_going())) {
    closes_.emplace_back(machine, now);
  } else if (is_running() && !is_final(roster_.state(machine))) {
    gossip_.crash_confirmed(machine, now);
  }
}

void Termination::own_rank_failed(const RankEnd& end) {
  rank_failed(end);
  // A rank that aborts, or is dismissed, ends because the job does.
  if (!farewell_ || (WIFSIGNALED(end.wait_status) && !dismisses_ranks_)) first_.announce_later(end);
}

void Termination::set_progress(const LocalProgress& progress) {
  judge_.set_local(progress);
  if (!flaw_ && progress.exit_code != 0 && is_running() && !roster_.has_resigned()) {
    flaw_ = judge_.exit_verdict();
  }
  progressed_ = true;
}

void Termination::abort(const Verdict& verdict, Time now) {
  if (is_running()) {
    end_job(judge_.first_cause(verdict, roster_.final(), roster_.crashed()), true, now);
  } else if (!farewell_ && !verdict_) {
    verdict_ = verdict;
  } else if (farewell_ && !farewell_->notice().aborted) {
    overtook_abort_ = true;  // only the stay is left to be ended
    latest_leave_ = now;
  }
}

// An abort takes longer to settle, but does not stay for a machine that is silent.
void Termination::conclude(const Verdict& verdict, Time now) {
  if (is_running()) end_job(verdict, !(roster_.live() | roster_.final()).all(), now);
}

void Termination::tick(Time now) {
  if (farewell_ && !verdict_) {
    for (const MachineId machine : gossip_.overlay().links()) farewell_->include(machine, now);
    farewell_->tick(now, shared_clock(now));
    // Those that have the verdict send no heartbeats, and no rank is left here to wait for them.
    if (dismisses_ranks_) {
      for_each_machine(farewell_->informed() - roster_.cut_off(),
                       [&](MachineId machine) { gossip_.stop_watching(machine); });
    }
    if (farewell_->is_over(now) && now - reminded_at_ >= timing::kVerdictSpread &&
        stays_for_the_unaware(now)) {
      reminded_at_ = now;  // those that have an abort of their own send no heartbeats to answer
      // Others may be staying too, and pass for silent until they say that they have the verdict.
      MachineSet asked = unaware(now);
      if (dismisses_ranks_)
        asked |= ~(roster_.final() | roster_.cut_off() | farewell_->informed()).set(self_);
      next_reminded_ = farewell_->remind(asked, next_reminded_);
    }
  }
  if (!is_running()) return;
  for (; !closes_.empty() && now - closes_.front().second >= timing::kVerdictWait;
       closes_.pop_front()) {
    gossip_.crash_confirmed(closes_.front().first, now);
  }
  if (!is_running() || (all_finalized() && !later_.keep_job_going())) return;
  if (const auto verdict = first_.overdue_loss(gossip_, now)) end_job(*verdict, true, now);
}

void Termination::advance(Time now) {
  if (verdict_) return;
  if (std::exchange(progressed_, false) && is_watching()) {
    first_.announce_failures(gossip_, now);
    if (is_running()) follow_progress(now);
  }
  if (gossip_.has_retired()) return follow_retirement(now);
  if (gossip_.is_expelled()) follow_expulsion(now);
  if (farewell_ && farewell_->is_over(now) && !stays_for_the_unaware(now)) {
    const VerdictNotice& notice = farewell_->notice();
    verdict_ = {notice.status, notice.reason, !notice.aborted, overtook_abort_ && !notice.aborted};
    verdict_->is_whole = notice.is_whole;
    if (may_count_as_lost()) verdict_ = judge_.unheard_verdict();
    for_each_machine(notice.leftovers,
                     [&](MachineId each) { verdict_->leftovers.push_back(each); });
  } else if (exit_ && now >= exit_->at) {
    verdict_ = exit_->verdict;
  } else if (farewell_ && farewell_->is_drawn_out(now)) {
    dismisses_ranks_ = true;
  }
}

// A machine that misses a job's natural end would count the others as lost. One that misses an
// abort fails anyway, unless it is in a majority, which would expel this machine and could succeed.
// Neighbours are a sample of the job, and all of a small one.
bool Termination::stays_for_the_unaware(Time now) const {
  const MachineSet others = unaware(now);
  return (farewell_->notice().aborted ? are_most(others) : others.any()) && now < latest_leave_;
}

bool Termination::are_most(const MachineSet& witnesses) const {
  return witnesses.count() > (witnesses_.count() + 1) / 2;
}

// A silent majority that has not heard the ranks of this side end will expel it, and fail the job.
bool Termination::may_count_as_lost() const {
  const VerdictNotice& notice = farewell_->notice();
  if (notice.aborted || notice.status != 0 || overtook_abort_ || !judge_.needs_every_end()) {
    return false;
  }
  const MachineSet side = MachineSet(farewell_->informed()).set(self_);
  const MachineSet doubters = witnesses_ - roster_.final() - side;
  for (const auto& [machine, ends] : ends_known_to_) {
    if (doubters[machine] && (side & judge_.has_ranks()).is_subset_of(ends)) return false;
  }
  return are_most(doubters);
}

// Until a machine has its vote it has no rank and no copy, and can give no verdict of its own.
MachineSet Termination::absent_newcomers() const {
  MachineSet absent = gossip_.detector().silent() - roster_.final();
  for_each_machine(MachineSet(absent), [&](MachineId machine) {
    absent[machine] = !judge_.directory().has_joined(machine);
  });
  return absent;
}

MachineSet Termination::unaware(Time now) const {
  const Detector& detector = gossip_.detector();
  MachineSet found(witnesses_.size());
  for_each_machine(witnesses_ - roster_.cut_off() - absent_newcomers(), [&](MachineId machine) {
    const bool needs_no_word = detector.silent()[machine]
                                   ? now - detector.since(machine) >= roster_.expel_after()
                                   : detector.is_heard_only_elsewhere(machine);
    found[machine] =
        !farewell_->is_informed(machine) && (farewell_->notice().aborted || !needs_no_word);
  });
  return found;
}

void Termination::follow_progress(Time now) {
  const MachineSet& final = roster_.final();
  const WorldProgress& progress = judge_.progress();
  first_.follow(gossip_, now);
  if (later_.are_abandoned()) judge_.note_worlds_abandoned();
  const bool goes_on = later_.keep_job_going();
  if (all_finalized() && judge_.local().all_ended && !goes_on)
    holds_output() ? judge_.note_end_held() : judge_.note_ended(final, roster_.crashed());
  follow_last_saves();
  share_progress();
  if (goes_on) return exit_.reset();

  MachineSet missing = first_.missing(roster_) - absent_newcomers();
  // Once a machine has been given up, what a minority knows of it may never have reached the
  // rest. Then only their verdict counts. So it does if an end was held back for later worlds.
  if (missing.none() && (progress.lost_machine || progress.worlds_abandoned) &&
      !roster_.has_majority()) {
    missing = ~(roster_.live() | final);
  }
  if (missing.none() && roster_.live().find_first() == self_) {
    Verdict verdict = judge_.verdict(final, roster_.crashed());
    if (verdict.status == 0) verdict = later_.verdict();
    if (verdict.status == 0 && !progress.unfinished_queue.empty())
      verdict = {1, formatted("the job left queue '{}' unfinished", progress.unfinished_queue)};
    end_job(verdict, false, now);
  } else if (missing.none() || !missing.is_subset_of(roster_.cut_off())) {
    exit_.reset();  // its side has heard more, and may yet bring a verdict
  } else if (!exit_) {
    gossip_.flood({.progress = progress});
    exit_ = {now + 2 * timing::kVerdictSpread, judge_.cut_off_verdict(missing)};
  }
}

// A machine reports its end only once the saves that it knows of are written. If all that know of
// one go without that report, it may have gone with them.
void Termination::follow_last_saves() {
  LocalProgress local = judge_.local();
  if (!local.writes_last_saves) gone_before_last_saves_ = roster_.final();
  gone_before_last_saves_.resize(roster_.final().size());
  std::vector<MachineId> lost;
  for_each_machine(roster_.final() - gone_before_last_saves_ - judge_.progress().ended,
                   [&](MachineId machine) {
                     if (roster_.state(machine) != MachineState::kRetired) lost.push_back(machine);
                   });
  if (lost.empty() || !layout_of(judge_.directory(), gossip_).may_have_known_alone(lost)) return;
  local.exit_code = ExitJudge::kSaveInDoubt;
  judge_.set_local(local);
}

// Heartbeats carry the progress too. This only makes the steps that ranks wait for quick.
void Termination::share_progress() {
  const WorldProgress& progress = judge_.progress();
  const std::array milestones{progress.initialized, progress.tolerant, progress.window_handler,
                              progress.has_savers, all_finalized()};
  if (std::exchange(flooded_, milestones) != milestones) gossip_.flood({.progress = progress});
  const MachineSet& done = all_finalized() ? progress.ended : progress.finalized;
  if (const auto parent = judge_.parent_if_done(done, roster_.final())) {
    const std::pair report(*parent, all_finalized());
    if (std::exchange(reported_, report) != report) gossip_.send(*parent, {.progress = progress});
  }
}

void Termination::follow_expulsion(Time now) {
  if (!exit_) exit_ = {now + timing::kExpelledStay, judge_.expelled_verdict()};
  first_.follow_expulsion();
  if (judge_.local().all_ended && !later_.has_ranks_running_here()) exit_->at = now;
}

void Termination::follow_retirement(Time now) {
  if (!exit_) exit_ = {now + roster_.expel_after(), {}};
  if (gossip_.unaware_of_retirement().empty() || now >= exit_->at) verdict_ = Verdict{};
}

void Termination::end_job(const Verdict& verdict, bool aborted, Time now) {
  begin_farewell({.clock_ns = shared_clock(now).count(),
                  .origin = self_,
                  .aborted = aborted,
                  .status = verdict.status,
                  .reason = verdict.reason.substr(0, VerdictNotice::kLongestReason),
                  .settled = !aborted,
                  .resigned = roster_.has_resigned(),
                  .leftovers = judge_.holders_of_output(roster_.final()),
                  .is_whole = !aborted && verdict.status == 0 && judge_.progress().has_savers &&
                              !judge_.progress().may_be_cut_short},
                 now);
}

void Termination::begin_farewell(const VerdictNotice& notice, Time now) {
  if (!flaw_ && notice.aborted && !notice.resigned) flaw_ = {notice.status, notice.reason};
  MachineSet audience(roster_.final().size());
  for (const MachineId machine : gossip_.overlay().neighbours()) audience.set(machine);
  witnesses_ = audience;
  latest_leave_ = now + roster_.expel_after();
  for (const MachineId machine : gossip_.overlay().links()) audience.set(machine);
  const auto send = [this](MachineId to, const Datagram& datagram) { gossip_.send(to, datagram); };
  farewell_.emplace(notice, audience, audience & roster_.reachable(), send, now);
  for (const auto& [machine, when] : closes_) connection_closed(machine, when);
  exit_.reset();
}

}  // namespace tidelock::protocol::cluster
