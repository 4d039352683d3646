#include "protocol/cluster/stop.hpp"

namespace tidelock::protocol::cluster {
namespace {

constexpr Time kAwaitOtherHosts = 5s;  // for a scheduler's signal to reach every host
constexpr Time kTellAgainAfter = 250ms;

MachineSet sized(MachineSet set, std::size_t machines) {
  set.resize(machines);
  return set;
}

}  // namespace

void Stop::grow() {
  resize_all(gossip_.roster().final().size(), progress_.signalled, progress_.saved,
             progress_.sealed, progress_.written);
}

void Stop::note_signal(Time now) {
  grow();
  progress_.signalled.set(self_);
  if (!signalled_at_) signalled_at_ = now;
}

void Stop::finish(StopStage stage) {
  grow();
  if (stage == StopStage::kSaving) progress_.saved.set(self_);
  if (stage == StopStage::kSealing) progress_.sealed.set(self_);
  if (stage == StopStage::kWriting) progress_.written.set(self_);
}

void Stop::receive(const StopProgress& other) {
  grow();
  const std::size_t machines = progress_.signalled.size();
  order(other.cause);
  progress_.signalled |= sized(other.signalled, machines);
  progress_.saved |= sized(other.saved, machines);
  progress_.sealed |= sized(other.sealed, machines);
  progress_.written |= sized(other.written, machines);
  decide();  // the next news may end the job
}

// A minority's hosts may all have been signalled while the job goes on without them.
bool Stop::is_for_all() const {
  const Roster& roster = gossip_.roster();
  return roster.has_majority() && roster.live().is_subset_of(progress_.signalled);
}

void Stop::decide() {
  if (has_folder_ && job_.has_savers && is_for_all()) order(StopCause::kAllHosts);
}

void Stop::tick(bool has_folder, Time now) {
  has_folder_ = has_folder;
  if (!is_astir()) return;
  grow();
  decide();
  is_alone_ = signalled_at_ && !is_for_all() && now - *signalled_at_ >= kAwaitOtherHosts;
  if (progress_ == told_ && now < tell_again_at_) return;
  told_ = progress_;
  tell_again_at_ = now + kTellAgainAfter;
  gossip_.flood({.stop = progress_});
}

bool Stop::is_astir() const {
  if (progress_.cause != StopCause::kNone) return true;
  const MachineSet& final = gossip_.roster().final();
  return progress_.signalled.any() && !sized(progress_.signalled, final.size()).is_subset_of(final);
}

bool Stop::is_everywhere(const MachineSet& done) const {
  const MachineSet& final = gossip_.roster().final();
  return (sized(done, final.size()) | final).all();
}

StopState Stop::state() const {
  using enum StopStage;
  if (progress_.cause == StopCause::kNone || !job_.has_savers || gossip_.is_expelled()) {
    return {is_alone_       ? kLeaving
            : signalled_at_ ? kWarned
                            : kNone,
            StopCause::kNone, job_.has_savers, is_astir()};
  }
  const StopStage stage = is_everywhere(progress_.written)  ? kOver
                          : is_everywhere(progress_.sealed) ? kWriting
                          : is_everywhere(progress_.saved)  ? kSealing
                                                            : kSaving;
  return {stage, progress_.cause, true, true};
}

bool Stop::holds_machine() const {
  const StopState now = state();
  return has_folder_ && now.has_savers && now.stage != StopStage::kNone &&
         now.stage != StopStage::kLeaving;
}

}  // namespace tidelock::protocol::cluster
