#include "launch/machine/last_saves.hpp"

#include "protocol/checkpoint/disk.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kLookEvery = 100ms;

}  // namespace

std::vector<protocol::checkpoint::Pacer::Debt> saves_owed(engine::Engine& engine) {
  auto debts = engine.pacer().debts();
  std::erase_if(debts, [&](const auto& debt) { return engine.rank_finalized(debt.rank); });
  return debts;
}

void LastSaves::begin() {
  if (std::exchange(has_begun_, true)) return;
  engine_.note_saving_to_stop();
  engine_.pacer().ask_all(true);
  for (const Rank rank : engine_.pacer().enlisted()) ranks_.spare(rank);
  look();
}

void LastSaves::tick(Time now) {
  if (now < next_look_ || (has_savers_ && !has_begun_)) return;
  next_look_ = now + kLookEvery;
  look();
}

// A store counts its own rank's save as awaited until it is written, wherever its registrar is.
void LastSaves::look() {
  const std::pair before(has_savers_, is_saved_);
  has_savers_ = has_savers_ || !engine_.pacer().enlisted().empty();
  if (has_begun_ && engine_.is_job_running()) {
    unwritten_.clear();
    for (const auto& debt : saves_owed(engine_)) unwritten_[std::string(debt.name.text())] = -1;
    is_saved_ = unwritten_.empty() && disk_.is_done() && ranks_.are_all_spared();
    if (disk_.unwritten > 0) {
      for (const protocol::CheckpointSnapshot& each : engine_.snapshot().checkpoints) {
        if (each.on_disk != protocol::OnDisk::kYes) unwritten_[each.name] = each.step;
      }
    }
  }
  if (before != std::pair(has_savers_, is_saved_))
    agent_.send("saving", {{"has_savers", has_savers_}, {"is_saved", is_saved_}});
}

void LastSaves::name_unwritten(EventRecorder& events) const {
  for (const auto& [name, step] : unwritten_) {
    if (step < 0 || disk_.unwritten > 0)
      events.checkpoint_event({.name = name, .step = step, .left_unwritten = true});
  }
  if (has_begun_ && has_savers_ && unwritten_.empty() && !is_saved_ && disk_.awaited > 0)
    events.checkpoint_event(
        {.trouble = "the last writes to a queue, window or checkpoint may not be on disk"});
}

}  // namespace tidelock::launch
