// What a registrar tells the job's recorders. Most of them have a Notice before anything rests on
// it, so it outlasts the loss of any half of them.
#include "protocol/checkpoint/registrar.hpp"

#include "protocol/checkpoint/disk.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// A recorder that only this machine cannot reach is never called silent.
constexpr Time kAwaitMinority = 2s;

}  // namespace

Notice Registrar::current_notice() const {
  return {.unwritten = is_unwritten() ? list_.save : SaveId{},
          .reach = reach_.position,
          .gave_up = post_.disk != nullptr && post_.disk->gave_up};
}

void Registrar::send_notice(StoreId recorder, const Notice& notice) {
  if (!post_.failed(recorder)) post_.send(recorder, name_, notice);
  if (notice.unwritten) {
    told_[recorder] = notice;
  } else {
    told_.erase(recorder);
  }
}

void Registrar::record(Serial doubted) {
  Notice notice = current_notice();
  notice.serial = post_.next_serial(name_);
  notice.doubted = doubted;
  recording_ = {notice.serial, post_.now, post_.layout.recorders(name_)};
  for (const StoreId recorder : recording_->lacking) send_notice(recorder, notice);
}

void Registrar::receive(StoreId from, const Noticed& noticed) {
  if (recording_ && recording_->serial == noticed.serial)
    recording_->confirmed += recording_->lacking.erase(from);
}

// It also waits for the rest of those that are prompt, since a job can outlive most of its
// machines.
bool Registrar::finish_recording() {
  if (!recording_) return true;
  auto& [serial, since, lacking, confirmed] = *recording_;
  std::erase_if(lacking, [&](StoreId each) { return post_.failed(each); });
  if (!lacking.empty() && confirmed <= lacking.size()) return false;
  const auto is_prompt = [&](StoreId each) { return post_.layout.is_prompt(each); };
  if (post_.now < since + kAwaitMinority && std::ranges::any_of(lacking, is_prompt)) return false;
  recording_.reset();
  return true;
}

// Nobody waits for these.
void Registrar::update_notices() {
  are_notices_due_ = false;
  const Notice notice = current_notice();
  if (notice.unwritten) {
    for (const StoreId recorder : post_.layout.recorders(name_)) told_.try_emplace(recorder);
  }
  for (const auto& [recorder, had] : std::map(told_)) {
    if (had.unwritten != notice.unwritten || had.reach != notice.reach)
      send_notice(recorder, notice);
  }
}

// Its sender stands in for the holders of an unwritten save, which may all be gone.
void Registrar::receive(StoreId from, const NoticeHeld& held) {
  if (!leading_) return;
  doubted_ = std::max(doubted_, held.notice.doubted);
  if (!held.notice.unwritten) return;
  told_.try_emplace(from, held.notice);
  are_notices_due_ = true;
  note_trace(from, {.segment = Holding::kNoSegment,
                    .reach = held.notice.reach,
                    .unwritten = held.notice.unwritten});
}

}  // namespace tidelock::protocol::checkpoint
