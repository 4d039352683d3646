// The folder in which an ensemble keeps its members' checkpoints, and its last writes to that.
#include "base/format.hpp"
#include "engine/disk/disk_threads.hpp"
#include "launch/ensemble/ensemble.hpp"
#include "launch/folder/checkpoint_folder.hpp"
#include "protocol/checkpoint/member_saves.hpp"

namespace tidelock::launch {

protocol::checkpoint::Disk& Ensemble::start_disk() {
  // These last as long as the process.
  auto* folder = new engine::Folder(claim_.folder().path_of(kCheckpointFiles));
  disk_ =
      new engine::DiskThreads(*folder, claim_.hold(), self_, plan_.hosts[self_].planned_slots());
  disk_->owner_file = "../" + claim_.own_file();
  keep_saves(*disk_, plan_.saves);
  const std::vector<ensemble::Member>& members = history().members;
  Strings names;
  for (const ensemble::Member& member : members) names.push_back(member.name);
  disk_->members = new protocol::checkpoint::MemberSaves(std::move(names));
  disk_->members->has_earlier_saves = protocol::checkpoint::shows_packs(*folder);
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (members[index].state() == ensemble::MemberState::kDone)
      disk_->members->retire(index, [] { return true; });
  }
  return *disk_;
}

// Until the folder has its result, a power cut would leave the member to be run again.
void Ensemble::retire_checkpoints(std::uint32_t index) {
  const ensemble::Member& member = history().members[index];
  disk_->members->retire(index,
                         std::bind_front(&StateFolder::has_recorded, folder_,
                                         MemberAttempt{member.name, member.attempts.back()}));
}

Json Ensemble::write_last_saves() {
  disk_->closing = true;
  return {{"is_writing",
           scheduler_->tally().running > 0 || !disk_->is_done() || disk_->members->has_stale()},
          {"gave_up", disk_->lacks_a_save()}};
}

// Whatever is unwritten is known to two machines, so one that cannot be asked is left out.
auto Ensemble::after_last_writes(const Ending& ending) -> std::optional<Ending> {
  std::optional<std::vector<Json>> answers = last_writes_->poll(Json::object());
  const Json own = write_last_saves();
  if (!answers) return std::nullopt;
  answers->push_back(own);
  const auto any = [&](const char* flag) {
    return std::ranges::any_of(*answers, [&](const Json& one) { return one.value(flag, false); });
  };
  if (any("is_writing")) return std::nullopt;
  return any("gave_up") && ending.status == 0 ? Ending{1, kUnwrittenReason} : ending;
}

}  // namespace tidelock::launch
