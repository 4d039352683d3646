#include "launch/ensemble/folder_watch.hpp"

#include <utility>

namespace tidelock::launch {

bool FolderWatch::hangs_only_here(Time now, bool is_waiting, std::uint64_t syncs) {
  const bool works = std::exchange(syncs_, syncs) != syncs || !is_waiting;
  if (survey_ && poller_.wait(0s)) poller_.dispatch();
  if (!works && now < ask_at_) return false;
  ask_at_ = now + patience_ / kLooksPerPatience;
  works ? spell_.reset() : hear_witness(now);
  survey_.reset();
  if (!works) ask_witness();
  return spell_ && spell_->until - spell_->from >= patience_;
}

void FolderWatch::hear_witness(Time now) {
  if (!survey_ || survey_->answered() == 0) return spell_.reset();
  const std::uint64_t syncs = survey_->respondents().front().answers[0].at("syncs");
  if (!spell_) spell_ = Spell{syncs, now, now};
  if (std::exchange(spell_->syncs, syncs) != syncs) spell_->until = now;
  if (now - spell_->until > patience_ / 2) spell_.reset();
}

// One that has shown nothing makes way for the next.
void FolderWatch::ask_witness() try {
  for (std::size_t left = plan_.hosts.size(); !spell_ && left > 0; --left) {
    witness_ = (witness_ + 1) % plan_.hosts.size();
    if (!plan_.share_host(witness_, self_)) break;
  }
  if (plan_.share_host(witness_, self_)) return;
  survey_.emplace(poller_, plan_.key,
                  std::vector{callees_of(plan_.job_id(), plan_.hosts)[witness_]});
  survey_->ask("try_folder");
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): no descriptors, so it waits
}

}  // namespace tidelock::launch
