// The life of a job on one machine: gossip while it runs, then finalizing, a verdict and farewell.
#include "protocol/cluster/membership.hpp"

#include <deque>

#include "protocol/cluster/farewell.hpp"
#include "protocol/cluster/gossip.hpp"
#include "protocol/cluster/outcome.hpp"

namespace tidelock::protocol {

using namespace cluster;

namespace {

constexpr Time kHandlerGrace = 1s;  // for programs that are just setting their error handler
constexpr Time kVerdictWait = 1s;   // before a close at the end of the job counts as a crash
constexpr Time kExpelledStay = 10s;
constexpr Time kCutOffStay = 200ms;  // for the last tally to reach the rest of this side

}  // namespace

struct Membership::Parts {
  // The end of the job on this machine alone.
  struct Exit {
    Time at;
    Verdict verdict;
  };

  Parts(const Job& job_description, MachineId self_id, Host& owner, Time now)
      : job(job_description),
        self(self_id),
        host(owner),
        outcome(job, self),
        gossip(job, self,
               {.send = [this](MachineId to, Bytes payload) { host.send_datagram(to, payload); },
                .machine_changed = [this](MachineId m, MachineState s) { machine_changed(m, s); },
                .heard = [this](const NewsItem& item) { heard(item); },
                .tally = outcome.tally()},
               now) {}

  // Ranks run on into the farewell, so their calls must still fail in time.
  bool is_watching() const { return !has_ended && !gossip.is_expelled(); }
  bool is_running() const { return is_watching() && !farewell; }

  void machine_changed(MachineId machine, MachineState state) {
    calls.emplace_back([=, this] { host.machine_changed(machine, state); });
    if (farewell) farewell->gone(machine);
    progressed = true;
  }

  void heard(const NewsItem& item) {
    if (item.kind == NewsItem::Kind::kRevoked) {
      calls.emplace_back([=, this] { host.context_revoked(item.detail); });
      return;
    }
    const RankEnd end{item.subject, static_cast<std::int32_t>(item.detail)};
    outcome.note_rank_end(end);
    progressed = true;
    if (!roster.final()[job.machine_of[end.rank]]) {
      calls.emplace_back([=, this] { host.rank_failed(end); });
    }
  }

  void receive(MachineId from, const Datagram& datagram, Time now) {
    const bool is_heeded = roster.state(from) != MachineState::kExpelled;
    if (is_running()) gossip.receive(from, datagram, now);
    if (is_running() && is_heeded) {
      if (datagram.tally) progressed |= outcome.merge(*datagram.tally);
      if (datagram.ending) begin_farewell(*datagram.ending, now);
    }
    if (farewell && is_heeded) farewell->receive(from, datagram, now);
  }

  void tick(Time now) {
    if (farewell && !has_ended) {
      gossip.watch(now);
      for (const MachineId machine : gossip.overlay().links()) farewell->include(machine, now);
      farewell->tick(now, gossip.detector().shared_clock(now));
    }
    if (!is_running()) return;
    for (; !closes.empty() && now - closes.front().second >= kVerdictWait; closes.pop_front()) {
      gossip.learn({NewsItem::Kind::kCrashed, closes.front().first}, now);
    }
    gossip.tick(now);
    if (is_running() && loss_clock && !all_finalized) abort_if_intolerant(now);
  }

  // Only with word from every reachable machine that was sent after the grace: a handler that was
  // set behind a short cut must count.
  void abort_if_intolerant(Time now) {
    if (outcome.tally().tolerant || (!roster.has_majority() && roster.cut_off().none())) return;
    const Time due = *loss_clock + kHandlerGrace;
    bool is_due = gossip.detector().shared_clock(now) >= due;
    for_each_machine(roster.live().reset(self), [&](MachineId machine) {
      is_due &= gossip.detector().known_until(machine) >= due;
    });
    if (!is_due) return;
    if (const auto verdict = outcome.fatal_loss(roster.final(), roster.crashed())) {
      end_job(*verdict, true, now);
    }
  }

  // Runs after every input. The host is called last, and may call back in.
  void settle(Time now) {
    if (std::exchange(progressed, false) && is_running()) follow_progress(now);
    if (is_running()) gossip.flush_news();
    if (gossip.is_expelled()) follow_expulsion(now);
    if (farewell && farewell->is_over(now)) {
      finish({farewell->ending().status, farewell->ending().reason});
    } else if (exit && now >= exit->at) {
      finish(exit->verdict);
    } else if (farewell && farewell->is_drawn_out(now) && !std::exchange(has_dismissed, true)) {
      calls.emplace_back([this] { host.dismiss_ranks(); });
    }
    if (std::exchange(is_calling, true)) return;
    for (; !calls.empty(); calls.pop_front()) calls.front()();
    is_calling = false;
  }

  void follow_progress(Time now) {
    std::erase_if(unannounced, [&](const RankEnd& end) {
      if (!outcome.is_failure(end)) return false;
      const auto status = static_cast<std::uint32_t>(end.wait_status);
      gossip.learn({NewsItem::Kind::kRankFailed, end.rank, status}, now);
      return true;
    });
    if (!loss_clock && outcome.fatal_loss(roster.final(), roster.crashed())) {
      loss_clock = gossip.detector().shared_clock(now);
    }
    const Tally& tally = outcome.tally();
    if ((tally.finalized | roster.final() | roster.cut_off()).all()) report_all_finalized();
    if (all_finalized && outcome.local().all_ended) {
      outcome.note_ended(roster.final(), roster.crashed());
    }
    share_tally();

    MachineSet missing = ~(tally.ended | roster.final());
    // Once a machine has been given up, what a minority knows of it may never have reached the
    // rest. Then only their verdict counts.
    if (missing.none() && tally.lost_machine && !roster.has_majority()) {
      missing = ~(roster.live() | roster.final());
    }
    if (missing.none() && roster.live().find_first() == self) {
      end_job(outcome.verdict(roster.final(), roster.crashed()), false, now);
    } else if (missing.none() || !missing.is_subset_of(roster.cut_off())) {
      exit.reset();  // contact came back in time, so this machine still has a vote
    } else if (!exit) {
      gossip.flood({.tally = tally});
      exit = {now + kCutOffStay, outcome.cut_off_verdict(missing)};
    }
  }

  // Heartbeats carry the tally too. This only makes the steps that ranks wait for quick.
  void share_tally() {
    const Tally& tally = outcome.tally();
    const std::array milestones{tally.initialized, tally.tolerant, all_finalized};
    if (std::exchange(flooded, milestones) != milestones) gossip.flood({.tally = tally});
    const MachineSet& done = all_finalized ? tally.ended : tally.finalized;
    if (const auto parent = outcome.parent_if_done(done, roster.final())) {
      const std::pair report(*parent, all_finalized);
      if (std::exchange(reported, report) != report) gossip.send(*parent, {.tally = tally});
    }
  }

  void follow_expulsion(Time now) {
    if (!exit) exit = {now + kExpelledStay, outcome.expelled_verdict()};
    if (outcome.local().all_finalized) report_all_finalized();
    if (outcome.local().all_ended) exit->at = now;
  }

  void report_all_finalized() {
    if (std::exchange(all_finalized, true) || has_ended) return;
    calls.emplace_back([this] { host.all_finalized(); });
  }

  void end_job(const Verdict& verdict, bool aborted, Time now) {
    begin_farewell({.clock_ns = gossip.detector().shared_clock(now).count(),
                    .origin = self,
                    .aborted = aborted,
                    .status = verdict.status,
                    .reason = verdict.reason.substr(0, Ending::kLongestReason),
                    .settled = !aborted},
                   now);
  }

  void begin_farewell(const Ending& ending, Time now) {
    MachineSet audience(job.machines.size());
    for (const MachineId machine : gossip.overlay().links()) audience.set(machine);
    for (const MachineId machine : gossip.overlay().neighbours()) audience.set(machine);
    const auto send = [this](MachineId to, const Datagram& datagram) { gossip.send(to, datagram); };
    farewell.emplace(ending, audience, audience & roster.reachable(), send, now);
    for (const auto& [machine, when] : closes) farewell->gone(machine);
    exit.reset();
  }

  void finish(const Verdict& verdict) {
    if (std::exchange(has_ended, true)) return;
    calls.emplace_back([=, this] { host.job_ended(verdict); });
  }

  const Job job;
  const MachineId self;
  Host& host;
  Outcome outcome;
  Gossip gossip;
  const Roster& roster = gossip.roster();
  std::optional<Farewell> farewell;
  std::optional<Exit> exit;

  std::vector<RankEnd> unannounced;  // exits, until it is known that the program uses MPI
  std::deque<std::pair<MachineId, Time>> closes;  // of connections, since all finalized
  std::optional<Time> loss_clock;                 // the shared clock at the first fatal loss
  std::array<bool, 3> flooded{};
  std::optional<std::pair<MachineId, bool>> reported;  // to which parent, and which step
  bool progressed = false;
  bool all_finalized = false;
  bool has_dismissed = false;
  bool has_ended = false;

  std::deque<std::function<void()>> calls;  // to the host
  bool is_calling = false;
};

Membership::Membership(const Job& job, MachineId self, Host& host, Time now)
    : parts_(std::make_unique<Parts>(job, self, host, now)) {}

Membership::~Membership() = default;

void Membership::receive(MachineId from, Bytes payload, Time now) {
  const Job& job = parts_->job;
  const auto datagram = decode(payload, job.machines.size(), job.machine_of.size());
  if (!datagram || from == parts_->self) return;
  parts_->receive(from, *datagram, now);
  parts_->settle(now);
}

void Membership::tick(Time now) {
  parts_->tick(now);
  parts_->settle(now);
}

void Membership::woke(Time slept, Time now) { parts_->gossip.woke(slept, now); }

MachineState Membership::state(MachineId machine) const { return parts_->roster.state(machine); }

std::vector<MachineId> Membership::lifelines() const {
  return parts_->gossip.overlay().neighbours();
}

bool Membership::must_reset_on_leaving(MachineId machine) const {
  if (machine == parts_->self) return false;
  return state(machine) != MachineState::kLive ||
         (parts_->farewell && parts_->farewell->may_miss_a_failure(machine));
}

void Membership::round_trip_completed(MachineId machine, Time now) {
  if (parts_->is_watching()) parts_->gossip.round_trip_completed(machine, now);
  parts_->settle(now);
}

void Membership::stream_stalled(MachineId machine, Time since, Time now) {
  if (parts_->is_watching()) parts_->gossip.stream_stalled(machine, since, now);
  parts_->settle(now);
}

void Membership::crash_confirmed(MachineId machine, Time now) {
  if (parts_->farewell) {
    parts_->farewell->gone(machine);
  } else if (parts_->all_finalized) {
    parts_->closes.emplace_back(machine, now);
  } else if (parts_->is_running() && !is_final(state(machine))) {
    parts_->gossip.learn({NewsItem::Kind::kCrashed, machine}, now);
  }
  parts_->settle(now);
}

void Membership::announce_rank_failed(const RankEnd& end, Time now) {
  parts_->outcome.note_rank_end(end);
  parts_->unannounced.push_back(end);
  parts_->progressed = true;
  parts_->settle(now);
}

void Membership::announce_late_end(const RankEnd& end) { parts_->outcome.note_late_end(end); }

void Membership::announce_revoked(ContextId context, Time now) {
  if (parts_->is_running()) parts_->gossip.learn({NewsItem::Kind::kRevoked, 0, context}, now);
  parts_->settle(now);
}

void Membership::announce_abort(const Verdict& verdict, Time now) {
  if (parts_->is_running()) {
    parts_->end_job(verdict, true, now);
  } else if (!parts_->farewell) {
    parts_->finish(verdict);
  }
  parts_->settle(now);
}

void Membership::announce_progress(const LocalProgress& progress, Time now) {
  parts_->outcome.set_local(progress);
  parts_->progressed = true;
  parts_->settle(now);
}

}  // namespace tidelock::protocol
