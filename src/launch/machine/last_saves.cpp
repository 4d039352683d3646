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
    for (const auto& debt : saves_owed(engine_)) unwritten_.emplace(debt.name.text());
    // An ensemble ends once its attempts have, and their results are recorded.
    is_saved_ = unwritten_.empty() && disk_.is_done() && ranks_.are_all_spared() &&
                !verdict_.is_null() && !plan_.is_ensemble();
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
  std::set<std::string> unsaved = unwritten_;
  for (const protocol::CheckpointEvent& event : disk_.unwritten.events()) {
    if (!event.holders) unsaved.erase(event.name);
    events_.checkpoint_event(event);
  }
  for (const std::string& name : unsaved)
    events_.checkpoint_event({.name = name, .step = -1, .left_unwritten = true});
}

}  // namespace tidelock::launch
