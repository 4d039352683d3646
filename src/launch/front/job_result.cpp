#include "launch/front/job_result.hpp"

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
  if (!flaw_) flaw_ = Json{{"status", flaw.at("status")}, {"reason", flaw.at("reason")}};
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
  if (foretold_) result.update(*foretold_);
  // A time limit that only ended the stay of a complete job has cost it nothing.
  const bool was_in_time = result.value("overtook_abort", false);
  if (imposed_ && !(was_in_time && imposed_->at("status") == kTimeLimitStatus))
    result.update(*imposed_);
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
  const char* reason = ended_ < machines_ ? "the job ended while mpiexec had no contact with it"
                       : machines_ == 1   ? "this machine was lost, with all its ranks"
                                          : "every machine crashed, so all ranks were lost";
  return {{"status", 1}, {"reason", reason}};
}

}  // namespace tidelock::launch
