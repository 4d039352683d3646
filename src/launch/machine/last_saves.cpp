#include "launch/machine/last_saves.hpp"

#include <cmath>

#include "base/format.hpp"
#include "base/point.hpp"
#include "launch/link/time_limit.hpp"
#include "launch/watch/words.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::launch {
namespace {

using protocol::StopCause;
using protocol::StopStage;

constexpr Time kLookEvery = 100ms;

Json verdict_for(StopCause cause, const Plan& plan) {
  if (cause == StopCause::kTimeLimit)
    return {{"status", kTimeLimitStatus}, {"reason", time_limit_reason(plan.limits.run_timeout_s)}};
  return {{"status", protocol::kUnfinishedStatus},
          {"reason", formatted("the job was ended by signal 15 (Terminated) to {}",
                               cause == StopCause::kAllHosts ? "all its hosts"
                               : plan.is_ensemble()          ? "tidelock ensemble"
                                                             : "mpiexec")}};
}

// The debt of a rank that has died is only named.
bool awaits_saves(engine::Engine& engine) {
  return !std::ranges::all_of(saves_owed(engine), &protocol::checkpoint::Pacer::Debt::has_died);
}

}  // namespace

std::vector<protocol::checkpoint::Pacer::Debt> saves_owed(engine::Engine& engine) {
  auto debts = engine.pacer().debts();
  std::erase_if(debts, [&](const auto& debt) { return engine.rank_finalized(debt.rank); });
  return debts;
}

void LastSaves::warn_host() {
  if (is_job_ending_ || std::exchange(is_warned_, true)) return;
  engine_.note_sigterm();
  begin();
}

void LastSaves::end_job(const Json& verdict) {
  is_job_ending_ = true;
  if (disk_ == nullptr) return spare_savers(engine_.stop_state());
  const int status = verdict.at("status");
  engine_.order_stop(status == kTimeLimitStatus              ? StopCause::kTimeLimit
                     : status == protocol::kUnfinishedStatus ? StopCause::kAllHosts
                                                             : StopCause::kLauncher);
  begin();
}

void LastSaves::begin() {
  if (disk_ == nullptr || std::exchange(has_begun_, true)) return;
  disk_->hurried = true;
  engine_.pacer().ask_all(true);
  engine_.note_saving_to_stop(true);  // a rank that sees this asks for its debts
  spare_savers(engine_.stop_state());
}

// A team that has yet to save is spared for one host's signal too, even without a folder. An
// ensemble's attempts see to that themselves.
void LastSaves::spare_savers(const protocol::StopState& state) {
  const bool may_move = plan_.has_teams() && state.is_astir && !is_job_ending_;
  if (!std::exchange(spares_any_, has_begun_ || may_move) && !spares_any_) return;
  const std::vector<Rank> savers = engine_.pacer().enlisted();
  for (const RankProcesses::View& view : ranks_.views()) {
    const WorldId world = engine_.directory().world_of(view.rank);
    const bool saves = std::ranges::binary_search(savers, view.rank) || engine_.world_saves(world);
    if (saves && (has_begun_ || (may_move && !engine_.has_saved(world)))) {
      ranks_.spare(view.rank);
    } else if (!plan_.is_ensemble()) {
      ranks_.stop_sparing(view.rank);
    }
  }
}

void LastSaves::tick(Time now) {
  // Slurm may signal its tasks and nothing else.
  if (!plan_.srun_tasks.empty() && engine_.ranks_in_sigterm() > 0 &&
      engine_.ranks_in_sigterm() >= engine_.pacer().enlisted().size())
    warn_host();
  const protocol::StopState state = engine_.stop_state();
  // Nor can a node whose tasks have ended tell that it has.
  if (!plan_.srun_tasks.empty() && state.is_astir && ranks_.views().empty()) engine_.note_sigterm();
  if (state.has_savers) engine_.note_savers();
  spare_savers(state);
  if (state.stage == StopStage::kLeaving && is_warned_ && !is_job_ending_) leave_alone();
  if (state.stage >= StopStage::kSaving) follow_stop(state);
  if (has_begun_ && engine_.is_job_running()) note_unwritten();
  if (now < next_look_) return;
  next_look_ = now + kLookEvery;
  tell_agent(state);
}

// The signal was for this host, whose ranks get it after all once they have saved. An ensemble's
// attempts end by themselves.
void LastSaves::leave_alone() {
  if (engine_.may_have_copies() && !engine_.health(self_).draining)
    engine_.set_draining(self_, true);
  if (!has_begun_ || plan_.is_ensemble() || awaits_saves(engine_)) return;
  // Without teams, the end of the ranks here may be the job's.
  if (!plan_.has_teams() && !disk_->is_done()) return;
  has_begun_ = false;
  engine_.note_saving_to_stop(false);
}

void LastSaves::follow_stop(const protocol::StopState& state) {
  disk_->is_stopping = true;
  begin();
  if (const Json verdict = verdict_for(state.cause, plan_); verdict != verdict_) {
    verdict_ = verdict;
    tell_agent(state);
    point("stop_decided");
  }
  // An ensemble ends once its attempts have, and their results are recorded.
  if (plan_.is_ensemble()) return;
  for (const auto& debt : engine_.pacer().debts()) {
    if (!debt.has_died && engine_.has_finalized(engine_.directory().world_of(debt.rank)))
      never_saved_.emplace(debt.name.text());
  }
  // When the grace is over, too: what is confirmed afterwards could not even be named.
  if (state.stage >= StopStage::kSealing || !engine_.is_job_running()) engine_.seal_ranks();
  if (state.stage == StopStage::kOver) {
    if (!std::exchange(has_aborted_, true)) agent_.send("abort", verdict_);
  } else if (has_done(state.stage)) {
    engine_.finish_stop_stage(state.stage);
  }
}

// A store counts its own rank's save as awaited until it is written, wherever its registrar is.
bool LastSaves::has_done(StopStage stage) {
  if (stage == StopStage::kSaving) return !awaits_saves(engine_) && ranks_.are_all_spared();
  if (stage == StopStage::kSealing) return true;
  return disk_->is_done() && !has_output_to_write();
}

// A world that has finalized may be writing its results. A rank that neither offers nor takes tasks
// may be writing the steps that its world has saved, which no later job will compute again.
bool LastSaves::has_output_to_write() {
  const auto is_idle = [this](const auto& view) { return engine_.is_idle(view.rank); };
  return engine_.is_finishing() || !std::ranges::all_of(ranks_.views(), is_idle);
}

void LastSaves::note_unwritten() {
  unwritten_.clear();
  for (const auto& debt : saves_owed(engine_)) unwritten_.emplace(debt.name.text());
}

// The most so far, in whole seconds, so that it is seldom news.
double LastSaves::seconds_to_save() {
  protocol::checkpoint::Pacer& pacer = engine_.pacer();
  const Time measured =
      pacer.time_to_save() + disk_->time_to_write(pacer.offered_bytes().value_or(0));
  return seconds_to_save_ = std::max(seconds_to_save_, std::round(to_seconds(measured)));
}

void LastSaves::tell_agent(const protocol::StopState& state) {
  const bool has_savers = state.has_savers && disk_ != nullptr;
  const bool has_folder = !plan_.checkpoint_dir.empty();
  const bool may_stop = has_savers && state.stage != StopStage::kLeaving;
  const Json news{{"has_savers", has_savers},
                  {"is_needed", has_folder || may_stop || engine_.may_have_copies()},
                  {"seconds", has_savers ? seconds_to_save() : 0},
                  {"verdict", verdict_}};
  if (std::exchange(told_, news) != news) agent_.send("saving", news);
}

// A host that leaves alone knows nothing of what the others will yet write.
void LastSaves::name_unwritten() const {
  if (disk_ == nullptr || (!is_job_ending_ && verdict_.is_null())) return;
  std::set<std::string> unsaved = unwritten_;
  unsaved.insert(never_saved_.begin(), never_saved_.end());
  for (const protocol::CheckpointEvent& event : disk_->unwritten.events()) {
    if (!event.holders) unsaved.erase(event.name);
    events_.checkpoint_event(event);
  }
  for (const std::string& name : unsaved)
    events_.checkpoint_event({.name = name, .step = -1, .left_unwritten = true});
}

}  // namespace tidelock::launch
