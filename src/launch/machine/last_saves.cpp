#include "launch/machine/last_saves.hpp"

#include "base/clock.hpp"
#include "launch/link/time_limit.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kLookEvery = 100ms;
// For a scheduler's signal to reach every host, and for the first live machine to say so.
constexpr Time kAwaitOtherHosts = 5s;

}  // namespace

std::vector<protocol::checkpoint::Pacer::Debt> saves_owed(engine::Engine& engine) {
  auto debts = engine.pacer().debts();
  std::erase_if(debts, [&](const auto& debt) { return engine.rank_finalized(debt.rank); });
  return debts;
}

void LastSaves::warn_host() {
  if (warned_at_ || (!plan_.self && !plan_.is_ensemble())) return;
  warned_at_ = read_clock();
  begin();
}

void LastSaves::end_job(const Json& verdict) {
  verdict_ = {{"status", verdict.at("status")}, {"reason", verdict.at("reason")}};
  begin();
  look();
}

void LastSaves::begin() {
  if (std::exchange(has_begun_, true)) return;
  engine_.pacer().ask_all(true);
  engine_.note_saving_to_stop(true);  // a rank that sees this asks for its debts
  look();
}

void LastSaves::tick(Time now) {
  // Slurm may signal its tasks and nothing else.
  if (!plan_.srun_tasks.empty() && engine_.ranks_in_sigterm() > 0 &&
      engine_.ranks_in_sigterm() >= engine_.pacer().enlisted().size())
    warn_host();
  if (has_begun_ && plan_.self && events_.is_first_live()) lead();
  if (now < next_look_ || (has_savers_ && !has_begun_)) return;
  next_look_ = now + kLookEvery;
  look();
  // An ensemble's attempts end by themselves.
  if (!has_begun_ || !verdict_.is_null() || plan_.is_ensemble()) return;
  // Without teams, the end of the ranks here may be the job's.
  const bool has_saved = saves_owed(engine_).empty() && (plan_.has_teams() || disk_.is_done());
  if (has_saved && now - warned_at_.value() >= kAwaitOtherHosts) leave_alone();
}

// The signal was for this host, whose ranks now get it after all.
void LastSaves::leave_alone() {
  has_begun_ = false;
  unwritten_.clear();
  unwritten_windows_.clear();
  engine_.note_saving_to_stop(false);
  ranks_.stop_sparing();
}

// A store counts its own rank's save as awaited until it is written, wherever its registrar is.
void LastSaves::look() {
  has_savers_ = has_savers_ || !engine_.pacer().enlisted().empty();
  if (has_begun_) {
    for (const Rank rank : engine_.pacer().enlisted()) ranks_.spare(rank);
  }
  if (has_begun_ && engine_.is_job_running()) {
    unwritten_.clear();
    for (const auto& debt : saves_owed(engine_)) unwritten_[std::string(debt.name.text())] = -1;
    // An ensemble ends once its attempts have, and their results are recorded.
    is_saved_ = unwritten_.empty() && disk_.is_done() && ranks_.are_all_spared() &&
                !verdict_.is_null() && !plan_.is_ensemble();
    protocol::Snapshot snapshot = disk_.is_done() ? protocol::Snapshot{} : engine_.snapshot();
    for (const protocol::CheckpointSnapshot& each : snapshot.checkpoints) {
      if (each.on_disk != protocol::OnDisk::kYes) unwritten_[each.name] = each.step;
    }
    std::erase_if(snapshot.mirrors, [](const auto& each) { return !each.is_unwritten; });
    unwritten_windows_ = std::move(snapshot.mirrors);
  }
  const Json news{
      {"has_savers", has_savers_},
      {"is_saved", is_saved_},
      {"is_stopping", !verdict_.is_null() && verdict_.at("status") == protocol::kUnfinishedStatus}};
  if ((has_savers_ || has_begun_) && std::exchange(told_, news) != news)
    agent_.send("saving", news);
}

Json LastSaves::answer(const Json& question) {
  Json order = question.at("verdict");
  if (!order.is_null() && verdict_.is_null()) {
    order["type"] = "warn";
    agent_.send("pass_on", {{"order", order}});
  }
  const bool has_lost_tasks = !plan_.srun_tasks.empty() && ranks_.views().empty();
  return {{"is_warned", has_begun_ || has_lost_tasks},
          {"has_savers", has_savers_},
          {"is_saved", is_saved_}};
}

void LastSaves::lead() {
  const Json question{{"verdict", verdict_}};
  std::optional<std::vector<Json>> answers = survey_.poll(question);
  if (!answers) return;
  answers->push_back(answer(question));
  const auto count = [&](const char* flag) -> std::size_t {
    return std::ranges::count_if(*answers, [&](const Json& one) { return one.value(flag, false); });
  };
  if (count("has_savers") == 0) return;
  if (count("is_saved") == answers->size()) {
    agent_.send("abort", verdict_);
  } else if (count("is_warned") == answers->size()) {
    answer({{"verdict", {{"status", protocol::kUnfinishedStatus}, {"reason", kEndedOnAllHosts}}}});
  }
}

// A host that leaves alone knows nothing of what the others will yet write.
void LastSaves::name_unwritten() const {
  if (verdict_.is_null()) return;
  for (const auto& [name, step] : unwritten_) {
    if (step < 0 || disk_.unwritten > 0)
      events_.checkpoint_event({.name = name, .step = step, .left_unwritten = true});
  }
  if (disk_.awaited == 0) return;
  for (const protocol::MirrorSnapshot& each : unwritten_windows_)
    events_.checkpoint_event({.name = each.name, .left_unwritten = true, .holders = each.machines});
}

}  // namespace tidelock::launch
