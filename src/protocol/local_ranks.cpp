// What a machine does for its own ranks, and what it tells others about them.
#include <sys/wait.h>

#include <system_error>

#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using wire::Condition;
using wire::Kind;

constexpr Time kPauseLimit = 3s;  // between the 2 s that must be harmless and the 5 s bound
constexpr Time kLastWordsLimit = 1s;

// Calls `action` with the record's body. Returns false if the body is too short.
template <wire::Plain Body, class Action>
bool with(const wire::Record& record, Action action) {
  const auto body = record.as<Body>();
  if (body) action(*body);
  return body.has_value();
}

}  // namespace

bool Machine::control(LocalRank& sender, const wire::Record& record) {
  const Rank rank = sender.rank;
  switch (record.header.kind) {
    case Kind::kAttach:
      return with<wire::Attach>(record, [&](const auto& attach) {
        host_.rank_attached(rank, attach.pid);
        if (!std::exchange(progress_.initialized, true)) announce_progress();
      });
    case Kind::kExpose:
      return with<wire::Expose>(
          record, [&](const auto& window) { tell(rank, wire::Done{expose(rank, window)}); });
    case Kind::kRegion:
      return with<wire::Region>(record, [&](const auto& region) {
        tell(rank, wire::Done{server_.change_region(rank, region) ? 0 : EINVAL});
      });
    case Kind::kWithdraw:
      return with<wire::Withdraw>(record, [&](const auto& withdraw) {
        server_.withdraw(rank, withdraw.window);
        tell(rank, wire::Done{});
      });
    case Kind::kNudge:
      depend_on(record.header.destination);
      return true;
    case Kind::kNote:
      return with<wire::Note>(record, [&](const auto& body) { note(sender, body.milestone); });
    case Kind::kRevokeContext:
      return with<wire::RevokeContext>(record, [&](const auto& revoke) {
        membership_.announce_revoked(revoke.context, now_.running);
      });
    case Kind::kAbort:
      return with<wire::Abort>(record, [&](const auto& abort) {
        const Bytes reason = record.body.subspan(sizeof abort);
        abort_job({static_cast<int>(abort.status),
                   {reinterpret_cast<const char*>(reason.data()), reason.size()}});
      });
    default:
      return false;
  }
}

int Machine::expose(Rank rank, const wire::Expose& window) {
  if (window.size < 0 || window.unit <= 0) return EINVAL;
  try {
    return server_.expose(rank, window, host_.open_memory(rank, window)) ? 0 : EEXIST;
  } catch (const std::system_error& error) {
    return error.code().value();
  }
}

void Machine::note(LocalRank& rank, wire::Milestone milestone) {
  bool& flag = milestone == wire::Milestone::kTolerant  ? progress_.tolerant
               : milestone == wire::Milestone::kNoticed ? progress_.noticed
                                                        : rank.finalized;
  if (!std::exchange(flag, true)) announce_progress();
}

void Machine::revoke(const wire::Header& request, wire::EpochId epoch) {
  const Rank origin = request.destination;
  if (local(origin).ended) return;  // its OriginState is on the way
  tell(origin, wire::Revoked{epoch, host_.cut(origin)});
  wire::put(send(wire::header_for<wire::RevokeDone>(origin, request.source)),
            wire::RevokeDone{epoch});
}

void Machine::rank_stopped(Rank rank) {
  LocalRank& stopped = local(rank);
  if (!stopped.stopped_since && !stopped.ended) stopped.stopped_since = now_.running;
}

void Machine::rank_continued(Rank rank) {
  LocalRank& continued = local(rank);
  continued.stopped_since.reset();
  if (std::exchange(continued.paused, false)) tell_targets(continued, Condition::kRunning);
}

void Machine::rank_ended(Rank rank, int wait_status) {
  LocalRank& ended = local(rank);
  if (std::exchange(ended.ended, true)) return;
  ended.stopped_since.reset();
  ended.paused = false;
  if (progress_.exit_code == 0 && WIFEXITED(wait_status)) {
    progress_.exit_code = WEXITSTATUS(wait_status);
  }
  server_.owner_ended(rank);
  if (!ended.finalized) {
    tell_targets(ended, Condition::kFailed);
    unannounced_.push_back({{rank, wait_status}, now_.running});
  } else {
    // MPI_Finalize releases every lock, but that is only the rank's word.
    server_.origins_lost([&](Rank each) { return each == rank; }, Cause::kFailed);
    membership_.announce_late_end({rank, wait_status});
  }
  announce_ends();
  announce_progress();
}

void Machine::tell_targets(LocalRank& rank, Condition condition) {
  server_.origin_changed(rank.rank, condition);
  for (MachineId machine = 0; machine < peers_.size(); ++machine) {
    if (!rank.touched[machine]) continue;
    wire::put(append(machine, wire::header_for<wire::OriginState>(rank.rank, 0)),
              wire::OriginState{condition});
    if (Link* stream = link(machine)) stream->probe_at_once(now_);
  }
}

void Machine::tick_ranks() {
  for (LocalRank& rank : locals_) {
    if (rank.paused || !rank.stopped_since) continue;
    rank.paused = now_.running - *rank.stopped_since >= kPauseLimit;
    if (rank.paused) tell_targets(rank, Condition::kPaused);
  }
}

// The news must not overtake a dead rank's last records. So whoever hears it has received the
// rank's last messages, and finds the reports of all its locks.
bool Machine::last_words_delivered(const PendingEnd& pending) {
  if (now_.running - pending.since >= kLastWordsLimit) return true;
  const LocalRank& rank = local(pending.end.rank);
  return std::ranges::none_of(linked_, [&](MachineId machine) {
    const Peer& peer = peers_[machine];
    if (!rank.touched[machine] || !peer.link || peer.state != MachineState::kLive) return false;
    const auto waiting = peer.link->out.waiting_since();
    return peer.link->out.has_open_frame() || (waiting && *waiting <= pending.since + 1ms);
  });
}

void Machine::announce_ends() {
  std::erase_if(unannounced_, [&](const PendingEnd& pending) {
    if (!last_words_delivered(pending)) return false;
    membership_.announce_rank_failed(pending.end, now_.running);
    return true;
  });
}

// A rank counts as ended only once its failure is announced, or the job could end without it.
void Machine::announce_progress() {
  progress_.any_survivor = std::ranges::any_of(locals_, &LocalRank::finalized);
  if (unannounced_.empty()) {
    progress_.all_ended = std::ranges::all_of(locals_, &LocalRank::ended);
    progress_.all_finalized = std::ranges::all_of(
        locals_, [](const LocalRank& rank) { return rank.finalized || rank.ended; });
  }
  membership_.announce_progress(progress_, now_.running);
}

}  // namespace tidelock::protocol
