#include "launch/front/job_result.hpp"

namespace tidelock::launch {

void JobResult::add(const Json& outcome) {
  ++ended_;
  if (outcome.contains("lost")) return;
  const Weight weight = outcome.at("expelled")   ? kExpelled
                        : outcome.at("majority") ? kMajority
                                                 : kMinority;
  if (weight <= best_weight_) return;
  best_weight_ = weight;
  best_ = outcome;
}

void JobResult::impose(int status, const std::string& reason) {
  if (!settled()) imposed_ = Json{{"status", status}, {"reason", reason}};
}

// A job whose machines are all stopped is suspended, unless some side has given up on them.
bool JobResult::nothing_runs(std::size_t stopped, std::size_t silent) const {
  if (ended_ + stopped + silent < machines_) return false;
  return stopped == 0 || best_weight_ >= kMinority;
}

Json JobResult::get() const {
  if (imposed_) {
    Json result = best_weight_ == kNone ? Json::object() : best_;
    result.update(*imposed_);
    return result;
  }
  if (best_weight_ >= kMinority || (best_weight_ == kExpelled && ended_ == machines_)) return best_;
  const char* reason = ended_ < machines_
                           ? "lost contact with the job, which may still be running; "
                             "see tidelock jobs"
                       : machines_ == 1 ? "this machine was lost, with all its ranks"
                                        : "every machine crashed, so all ranks were lost";
  return {{"status", 1}, {"reason", reason}};
}

}  // namespace tidelock::launch
