// What a queue means for the job: its loss ends the job, and the job fails if it is unfinished.
#include "base/format.hpp"
#include "base/point.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/machine.hpp"
#include "protocol/queue/layout.hpp"

namespace tidelock::protocol {

void Machine::follow_queue(const mirror::Placement& placement) {
  if (placement.fate == mirror::Placement::Fate::kUnreadable)
    return abort_job({1, formatted("queue '{}' {}", placement.name, kUnreadableQueue)});
  if (placement.fate == mirror::Placement::Fate::kLost) {
    const bool has_folder = host_.disk() != nullptr;
    return abort_job(
        {has_folder ? kUnfinishedStatus : 1,
         formatted("queue '{}' was lost with all the machines that held it{}", placement.name,
                   has_folder ? "; a later job goes on from the checkpoint folder" : "")});
  }
  // An ensemble's status is that of its members.
  if (std::ranges::count(placement.holders, self_) == 0 || (is_ensemble() && !has_teams())) return;
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (!std::exchange(first.awaits_queues, true)) announce_progress(first);
}

// With teams this matters only if all have ended with 0, each in its latest attempt. That need not
// return to a queue whose last task an earlier one has left behind.
bool Machine::is_finished(const queue::Header& header) const {
  if (header.job != queue::job_word(host_.disk() != nullptr ? host_.disk()->job : 0)) return true;
  if (!has_teams()) return (header.closed & queue::Header::kLastCounts) != 0;
  if ((header.last.word & queue::Stamp::kSeal) != 0) return true;
  if (header.last == queue::Stamp{} || header.last.rank() >= directory_.ranks()) return false;
  const AttemptId taker = AttemptId::of(directory_.world(directory_.world_of(header.last.rank())));
  return teams_.at(taker.member).attempt == taker.number;
}

// Only the host is sure to have applied the last write. The other holders stay until it has spoken,
// so that one of them can take its place.
void Machine::judge_queues() {
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (!first.all_finalized || !first.awaits_queues) return;
  const bool is_out = ask_membership(std::mem_fn(&Membership::is_out));
  if (!is_out && ask_membership(std::mem_fn(&Membership::has_later_work))) return;
  point("queues_due");
  std::vector<MachineId> hosts;
  mirrors_.for_each_copy(
      turn_, wire::MirrorUse::kQueue, [&](const mirror::Placement& placement, Bytes bytes) {
        if (is_finished(wire::take<queue::Header>(bytes).value_or(queue::Header{}))) return;
        const MachineId host = placement.holders.front();
        host == self_ ? void(first.progress.unfinished_queue = placement.name)
                      : hosts.push_back(host);
      });
  const auto have_spoken = [&](const Membership& all) {
    return std::ranges::all_of(hosts, [&](MachineId host) { return all.has_ended(host); });
  };
  if (!is_out && first.progress.unfinished_queue.empty() && !ask_membership(have_spoken)) return;
  first.awaits_queues = false;
  announce_progress(first);
}

}  // namespace tidelock::protocol
