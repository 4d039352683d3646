// What a machine does for its own ranks, and what it tells others about them.
#include <sys/wait.h>

#include <csignal>
#include <system_error>

#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/machine.hpp"
#include "wire/new_ranks.hpp"

namespace tidelock::protocol {
namespace {

using wire::Condition;
using wire::Kind;

// Calls `action` with the record's body. Returns false if the body is too short.
template <wire::Plain Body, class Action>
bool with(const wire::Record& record, Action action) {
  const auto body = record.as<Body>();
  if (body) action(*body);
  return body.has_value();
}

}  // namespace

// On a thread of the data path.
bool Machine::from_rank(Turn& turn, const wire::Record& record) {
  const Rank rank = record.header.source;
  switch (record.header.kind) {
    case Kind::kAttach:
      return with<wire::Attach>(record, [&](const auto& attach) {
        host_.rank_attached(rank, attach.pid);
        post([=, this] {
          local(rank).attached = true;
          LocalWorld& world = world_of(rank);
          if (!std::exchange(world.progress.initialized, true)) announce_progress(world);
        });
      });
    case Kind::kExpose:
      return with<wire::Expose>(record, [&](const auto& window) {
        data_.router().tell(turn, rank, wire::Done{expose(turn, rank, window)});
      });
    case Kind::kReadRegions:
      return with<wire::ReadRegions>(record, [&](const auto& read) {
        data_.ranks().with_server(turn, rank,
                                  [&](Server& server) { server.read_regions(rank, read.window); });
        data_.ranks().follow_new_bytes(turn, rank, read.window);
        data_.router().tell(turn, rank, wire::Done{});
      });
    case Kind::kWithdraw:
      return with<wire::Withdraw>(record, [&](const auto& withdraw) {
        data_.ranks().with_server(turn, rank,
                                  [&](Server& server) { server.withdraw(rank, withdraw.window); });
        data_.router().tell(turn, rank, wire::Done{});
      });
    case Kind::kAnnounceRevocation:
    case Kind::kRevokeContext:
      return take_revocation(turn, record);
    case Kind::kCheckpointCall:
    case Kind::kCheckpointEnd:
      return stores_.call(turn, record);
    case Kind::kMirrorCall:
      return mirrors_.from_rank(turn, record);
    case Kind::kNoteSeries:
    case Kind::kResultPiece:
      return data_.kept_results().take(turn, record);
    case Kind::kNudge:
      data_.leases().depend_on(turn, rank, record.header.destination);
      return true;
    case Kind::kNote:
      return with<wire::Note>(record, [&](const auto& body) {
        post([=, this] { note(local(rank), body.milestone); });
      });
    case Kind::kRankNews:
      return with<wire::RankNews>(record, [&](wire::RankNews news) {
        news.rank = rank;
        post([=, this] { tell_membership(&Membership::announce_rank_news, news); });
      });
    case Kind::kStartWorld:
      return take_request(record);
    case Kind::kCallOffWorld:
      return with<wire::CallOffWorld>(record, [&](const auto& body) {
        post([=, this] { tell_membership(&Membership::call_off_world, body.token); });
      });
    case Kind::kEvict:
      return with<wire::Evict>(record, [&](const auto& evict) {
        const bool exists = evict.rank < directory_.ranks();
        if (exists) tell_membership(&Membership::announce_eviction, static_cast<Rank>(evict.rank));
        data_.router().tell(turn, rank, wire::Done{exists ? 0 : EINVAL});
      });
    case Kind::kFollow:
      return with<wire::Follow>(
          record, [&](const auto& follow) { post([=, this] { follow_topic(rank, follow); }); });
    case Kind::kAbort:
      return with<wire::Abort>(record, [&](const auto& abort) {
        const Bytes reason = record.body.subspan(sizeof abort);
        const Verdict verdict{
            .status = abort.status,
            .reason = {reinterpret_cast<const char*>(reason.data()), reason.size()},
            .follows_death = abort.follows_death != 0};
        post([=, this] {
          host_.rank_aborted(rank, verdict);
          abort_world(abort.is_of_whole_job != 0 ? kFirstWorld : directory_.world_of(rank),
                      verdict);
        });
      });
    default:
      return false;
  }
}

int Machine::expose(Turn& turn, Rank rank, const wire::Expose& window) {
  if (window.size < 0 || window.unit <= 0) return EINVAL;
  std::unique_ptr<Memory> memory;
  try {
    memory = host_.open_memory(rank, window);
  } catch (const std::system_error& error) {
    return error.code().value();
  }
  bool added = false;
  data_.ranks().with_server(
      turn, rank, [&](Server& server) { added = server.expose(rank, window, std::move(memory)); });
  data_.ranks().follow_new_bytes(turn, rank, window.window);
  return added ? 0 : EEXIST;
}

void Machine::each_local(const std::function<void(LocalRank&)>& action) {
  for (auto& [id, world] : worlds_) std::ranges::for_each(world.ranks, action);
}

void Machine::note(LocalRank& rank, wire::Milestone milestone) {
  if (milestone == wire::Milestone::kProgressed) return note_progress(rank.rank);
  LocalWorld& world = world_of(rank.rank);
  if (milestone == wire::Milestone::kSaves) {
    for (LocalWorld* each : {&world, &worlds_.at(kFirstWorld)}) {
      if (!std::exchange(each->progress.has_savers, true)) announce_progress(*each);
    }
    return;
  }
  if (milestone == wire::Milestone::kLostContact) return note_lost_contact(world);
  LocalProgress& progress = world.progress;
  bool& flag = milestone == wire::Milestone::kTolerant        ? progress.tolerant
               : milestone == wire::Milestone::kWindowHandler ? progress.window_handler
               : milestone == wire::Milestone::kCommunicates  ? progress.communicates
               : milestone == wire::Milestone::kNoticed       ? rank.noticed
               : milestone == wire::Milestone::kLeft          ? rank.has_left
                                                              : rank.finalized;
  if (!std::exchange(flag, true)) {
    announce_if_survivor(rank);
    announce_progress(world);
  }
  announce_finalized();
}

void Machine::announce_if_survivor(const LocalRank& rank) {
  if (!rank.noticed || !rank.finalized || directory_.family_of(rank.rank) != kFirstWorld) return;
  const std::lock_guard lock(membership_mutex_);
  membership_.announce_survivor(directory_.world_of(rank.rank));
}

bool Machine::has_reached(Rank rank, bool LocalRank::*milestone) const {
  const auto world = worlds_.find(directory_.world_of(rank));
  if (world == worlds_.end()) return false;
  const std::vector<LocalRank>& ranks = world->second.ranks;
  return (*std::ranges::lower_bound(ranks, rank, {}, &LocalRank::rank)).*milestone;
}

// Its last note may be unread.
bool Machine::rank_has_left(Rank rank) {
  if (!rank_finalized(rank)) return false;
  if (!local(rank).ended) data_.outboxes().drain(turn_, rank, data::Reach::kEverything);
  run_errands();
  return has_reached(rank, &LocalRank::has_left);
}

void Machine::rank_stopped(Rank rank) {
  LocalRank& stopped = local(rank);
  if (stopped.stopped_since || stopped.ended) return;
  stopped.stopped_since = running();
  stopped.is_stop_told = !is_patient();
  if (stopped.is_stop_told) data_.origins().tell_targets(turn_, rank, Condition::kStopped);
}

void Machine::rank_continued(Rank rank) {
  LocalRank& continued = local(rank);
  continued.stopped_since.reset();
  // Targets first, so that whatever the rank sends after the news finds it running there.
  const bool was_paused = std::exchange(continued.paused, false);
  if (std::exchange(continued.is_stop_told, false) || was_paused)
    data_.origins().tell_targets(turn_, rank, Condition::kRunning);
  announce_pause(continued, false);
}

void Machine::rank_ended(Rank rank, int wait_status) {
  LocalRank& ended = local(rank);
  if (ended.ended) return;
  data_.outboxes().close(turn_, rank);
  stores_.end_calls(turn_, rank);
  mirrors_.rank_changed(turn_, rank, Condition::kFailed);
  run_errands();  // its last notes, which must not announce an end without its cause
  ended.ended = true;
  stores_.pacer().rank_ended(rank, ended.finalized);
  std::erase_if(followers_, [&](const auto& each) { return each.second == rank; });
  ended.stopped_since.reset();
  ended.paused = false;
  LocalWorld& world = world_of(rank);
  if (!ended.attached && directory_.world(world.progress.world).order != nullptr)
    call_off(world.progress.world);
  if (is_ensemble() && WIFSIGNALED(wait_status))
    note_killed_rank(world, rank, WTERMSIG(wait_status));
  if (world.progress.exit_code == 0 && WIFEXITED(wait_status)) {
    world.progress.exit_code = WEXITSTATUS(wait_status);
  }
  data_.ranks().with_server(turn_, rank, [&](Server& server) { server.owner_ended(rank); });
  if (ended.finalized && WIFSIGNALED(wait_status) && !ended.dismissed)
    host_.rank_failed({rank, wait_status});
  // Ranks of other worlds may still be waiting for it.
  const bool is_missed = WIFSIGNALED(wait_status) && directory_.worlds() > 1;
  if (!ended.has_left || !world.all_finalized || is_missed) {
    auto notices = data_.origins().tell_targets(turn_, rank, Condition::kFailed);
    data_.flush(turn_);
    unannounced_.push_back({{rank, wait_status, ended.finalized}, running(), std::move(notices)});
  } else {
    // MPI_Finalize releases every lock, but that is only the rank's word.
    data_.ranks().each_server(turn_,
                              [&](Server& server) { server.origin_lost(rank, Cause::kFailed); });
    ended.left_at = running();
    if (world.progress.world == kFirstWorld) announce_if_survivor(ended);
    const std::lock_guard lock(membership_mutex_);
    membership_.announce_late_end({rank, wait_status});
  }
  announce_ends(world.progress.world);
}

void Machine::tick_ranks() {
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (!first.progress.has_mpi_program && !is_ensemble() && host_.has_mpi_program()) {
    first.progress.has_mpi_program = true;
    announce_progress(first);
  }
  each_local([this](LocalRank& rank) {
    if (rank.left_at && running() - *rank.left_at >= timing::kTellLeftAfter) {
      rank.left_at.reset();
      tell_membership(&Membership::announce_left, rank.rank);
    }
    if (rank.paused || !rank.stopped_since ||
        running() - *rank.stopped_since < timing::kPauseLimit) {
      return;
    }
    announce_pause(rank, true);
    rank.paused = !is_patient();  // otherwise a stopped rank is only a slow one
    if (rank.paused) data_.origins().tell_targets(turn_, rank.rank, Condition::kPaused);
  });
}

// The news waits a little for a dead rank's last records to arrive. It then says which machines
// still lack some, and those wait on by themselves.
void Machine::announce_ends(WorldId changed) {
  std::set<WorldId> worlds{kFirstWorld, changed};
  std::erase_if(unannounced_, [&](const PendingEnd& pending) {
    RankEnd end = pending.end;
    const bool may_wait = running() - pending.since < timing::kFinalRecordsLimit;
    for (const MachineId machine : data_.origins().still_owed(pending.notices)) {
      if (may_wait && peers_[machine].state == MachineState::kLive) return false;
      end.owed |= RankEnd::bit_of(machine);
    }
    // A machine that merely shares a bit with one of those would wait for ever.
    for (MachineId machine = 0; machine < peers_.size(); ++machine) {
      if ((end.owed & RankEnd::bit_of(machine)) == 0 || machine == self_) continue;
      data_.origins().ensure_final_records(turn_, end.rank, machine);
    }
    tell_membership(&Membership::announce_rank_failed, end);
    worlds.insert(directory_.world_of(end.rank));
    return true;
  });
  for (const WorldId id : worlds) {
    if (const auto found = worlds_.find(id); found != worlds_.end())
      announce_progress(found->second);
  }
}

// The job goes on until every save is written, since all its machines are needed for that.
void Machine::follow_last_writes() {
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (!first.all_finalized || !first.awaits_writes) return;
  if (!is_final(state(self_)) && ask_membership(std::mem_fn(&Membership::has_later_work))) return;
  checkpoint::Disk& disk = *host_.disk();
  disk.closing = true;
  if (!std::exchange(first.progress.writes_last_saves, true)) announce_progress(first);
  bool any_cut_off = false;
  for (const Peer& peer : peers_) any_cut_off |= peer.state == MachineState::kCutOff;
  if (!disk.is_done() && !is_final(state(self_)) && !any_cut_off) return;
  std::int32_t& code = first.progress.exit_code;
  if (disk.lacks_a_save() && code == 0) code = LocalProgress::kSaveUnwritten;
  // Behind the news of any save that was given up.
  post([this, &first] {
    first.awaits_writes = false;
    announce_progress(first);
  });
}

bool Machine::is_finishing() {
  return std::ranges::any_of(worlds_, [this](const auto& each) {
    return each.second.all_finalized &&
           (each.first != kFirstWorld || !ask_membership(std::mem_fn(&Membership::has_later_work)));
  });
}

void Machine::note_initial_handler() {
  note(worlds_.at(kFirstWorld).ranks.front(), wire::Milestone::kTolerant);
}

void Machine::note_leftovers(Rank rank) {
  LocalWorld& world = world_of(rank);
  if (!std::exchange(world.progress.leftovers, true)) announce_progress(world);
}

void Machine::hold_end() {
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (!std::exchange(first.progress.holds_output, true)) announce_progress(first);
}

void Machine::release_end() {
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (std::exchange(first.progress.holds_output, false)) announce_progress(first);
}

void Machine::note_lost_output() {
  LocalWorld& first = worlds_.at(kFirstWorld);
  if (first.progress.exit_code == 0) first.progress.exit_code = LocalProgress::kOutputLost;
  announce_progress(first);
}

bool Machine::has_unannounced_ends(const LocalWorld& world) const {
  return std::ranges::any_of(unannounced_, [&](const PendingEnd& pending) {
    return directory_.world_of(pending.end.rank) == world.progress.world;
  });
}

// A rank counts as ended only once its failure is announced, or the job could end without it.
void Machine::announce_progress(LocalWorld& world) {
  LocalProgress& progress = world.progress;
  progress.any_survivor = std::ranges::any_of(world.ranks, &LocalRank::finalized);
  progress.noticed = std::ranges::any_of(
      world.ranks, [](const LocalRank& rank) { return rank.noticed && rank.finalized; });
  if (!has_unannounced_ends(world)) {
    progress.all_ended = std::ranges::all_of(world.ranks, &LocalRank::ended) &&
                         !world.awaits_writes && !world.awaits_queues &&
                         world.attempt.stage == LocalAttempt::Stage::kOver;
    progress.all_finalized = std::ranges::all_of(
        world.ranks, [](const LocalRank& rank) { return rank.finalized || rank.ended; });
  }
  if (is_ensemble()) attempts_due_.insert(progress.world);
  tell_membership(&Membership::announce_progress, progress);
}

}  // namespace tidelock::protocol
