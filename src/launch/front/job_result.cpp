#include "launch/front/job_result.hpp"

#include "base/format.hpp"
#include "launch/link/time_limit.hpp"
#include "launch/watch/words.hpp"
#include "protocol/attempt_host.hpp"

namespace tidelock::launch {

void JobResult::add(const std::string& host, const Json& outcome) {
  ++ended_;
  if (outcome.contains("lost")) return;
  if (outcome.contains("flaw")) note_flaw(outcome.at("flaw"));
  if (outcome.at("majority")) {
    if (!majority_) majority_ = outcome;
  } else if (!outcome.at("expelled")) {
    minorities_.emplace_back(host, outcome);
  } else if (!expelled_) {
    expelled_ = outcome;
  }
}

void JobResult::note_flaw(const Json& flaw) {
  if (flaw_) return;
  flaw_ = Json{{"status", flaw.at("status")}, {"reason", flaw.at("reason")}};
  if (flaw.contains("ensemble_status")) (*flaw_)["ensemble_status"] = flaw.at("ensemble_status");
}

void JobResult::doubt_output(const std::string& why) {
  note_flaw({{"status", 1}, {"reason", "output may be lost: " + why}});
}

Strings JobResult::account_for_output(const std::vector<LastWord>& hosts, bool leftovers_matter) {
  const Json account = own_account();
  std::set<MachineId> lost;
  for (const Json& entry : account.value("lost_machines", Json::array()))
    lost.insert(entry.at(0).get<MachineId>());
  const auto leftovers = account.value("leftovers", std::set<MachineId>{});
  Strings unheard;
  Strings with_leftovers;
  Strings lost_with_output;
  for (const LastWord& host : hosts) {
    const bool may_hold_output =
        leftovers.contains(host.machine) && host.output != OutputState::kWhole;
    if (lost.contains(host.machine)) {
      // The verdict does not list a host whose new ranks ended long before the job.
      const bool held_results =
          !host.has_ended && host.finalized && host.output == OutputState::kHeld;
      if ((may_hold_output || held_results) && !is_ensemble_) lost_with_output.push_back(host.name);
    } else if (!host.has_ended && host.hung_up) {  // too late for the engines to call it a crash
      if (host.output != OutputState::kWhole && !is_ensemble_)
        lost_with_output.push_back(host.name);
    } else if (!host.has_ended) {
      // If it has not said that its ranks have ended, it put their output in a file before it
      // ended.
      unheard.push_back(host.name);
      if (host.output == OutputState::kHeld && !is_ensemble_) lost_with_output.push_back(host.name);
      // What it said last may be from before it got new ranks.
      const bool is_stale = leftovers.contains(host.machine) &&
                            account.value("had_new_ranks", false) && !is_ensemble_;
      if ((may_hold_output || is_stale) && leftovers_matter) with_leftovers.push_back(host.name);
    }
  }
  if (!with_leftovers.empty())
    doubt_output("nothing is known of what ranks left running on " + list_names(with_leftovers));
  if (!lost_with_output.empty())
    doubt_output("not all had arrived from the ranks that had ended on " +
                 list_names(lost_with_output));
  return unheard;
}

void JobResult::outlived(const std::string& host) { outlived_.insert(host); }

const Json* JobResult::verdict() const {
  if (majority_) return &*majority_;
  for (const auto& [host, outcome] : minorities_) {
    if (!outlived_.contains(host) || ended_ == machines_) return &outcome;
  }
  return nullptr;
}

void JobResult::impose(int status, const std::string& reason) {
  if (!settled()) imposed_ = Json{{"status", status}, {"reason", reason}};
}

// A job whose machines are all stopped is suspended, unless some side has given up on them.
bool JobResult::nothing_runs(std::size_t stopped, std::size_t silent) const {
  if (ended_ + stopped + silent < machines_) return false;
  return stopped == 0 || has_verdict();
}

Json JobResult::get() const {
  Json result = own_account();
  if (flaw_ && result.at("status") == 0) result.update(*flaw_);
  for (const std::optional<Json>& order : {foretold_, imposed_}) {
    if (order) overrule(result, *order);
  }
  if (is_ensemble_) {
    // What this launcher imposes is a failure to start, unless it is a signal or the time limit.
    const int status = result.at("status");
    const bool was_refused = imposed_ && status != kTimeLimitStatus && status <= 128;
    result["status"] =
        result.value("ensemble_status", was_refused ? status : protocol::kUnfinishedStatus);
  }
  return result;
}

Json JobResult::own_account() const {
  if (const Json* best = verdict()) return *best;
  if (expelled_ && (imposed_ || ended_ == machines_)) return *expelled_;
  const char* reason = ended_ < machines_ || !has_contact_
                           ? "the job ended while mpiexec had no contact with it"
                       : machines_ == 1 ? "this machine was lost, with all its ranks"
                                        : "every machine crashed, so all ranks were lost";
  return {{"status", 1}, {"reason", reason}};
}

}  // namespace tidelock::launch
