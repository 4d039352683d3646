#include "launch/machine/event_recorder.hpp"

#include <algorithm>

#include "launch/system/process.hpp"
#include "launch/watch/health_words.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

using protocol::MachineState;

// The first live machine may have been silent this long before another takes over from it. After
// several handovers it can be longer, so a loss is kept for good.
constexpr Time kHandover = 5s;

}  // namespace

EventRecorder::EventRecorder(const Plan& plan, MachineId self)
    : plan_(plan), self_(self), states_(plan.hosts.size()), suspected_at_(plan.hosts.size()) {}

Rank& EventRecorder::latest_in(Place place) {
  std::vector<Rank>& slots = latest_[place.machine];
  slots.resize(directory_->machine(place.machine).slots, kMostRanks);
  return slots[number_of(place.slot)];
}

void EventRecorder::start(const Directory& directory) {
  directory_ = &directory;
  for (MachineId added = plan_.first_hosts(); added < states_.size(); ++added)
    not_joined_.insert(added);
  for (Rank rank = 0; rank < directory.world(kFirstWorld).end; ++rank) {
    latest_in(directory.place_of(rank)) = rank;
  }
}

std::vector<Rank> EventRecorder::ranks_on(MachineId machine) const {
  if (!latest_.contains(machine)) return {};
  std::vector<Rank> ranks = latest_.at(machine);
  std::erase(ranks, kMostRanks);
  std::ranges::sort(ranks);
  return ranks;
}

Json EventRecorder::record(std::string_view event, MachineId subject) const {
  Json entry = new_record(plan_, event, subject, self_);
  if (event.starts_with("machine_")) entry["machine"] = subject;
  return entry;
}

bool EventRecorder::is_first_live() const {
  const auto may_tell = [this](MachineId id) {
    return states_[id] == MachineState::kLive && !not_joined_.contains(id);
  };
  MachineId first = 0;
  while (first < self_ && !may_tell(first)) ++first;
  return first == self_ && may_tell(self_);
}

void EventRecorder::machine_changed(MachineId machine, MachineState state, Time now) {
  if (not_joined_.contains(machine)) {
    states_[machine] = state;
    return;
  }
  Json change = record("machine_" + name_of(state), machine);
  change["ranks"] = ranks_on(machine);
  if (std::exchange(states_[machine], state) == MachineState::kLive) {
    suspected_at_[machine] = now;
  } else {
    change["seconds"] = rounded_seconds(now - suspected_at_[machine]);
  }
  tell_if_first_live({now, is_final(state), pack(change)});
}

void EventRecorder::health_changed(MachineId machine, const protocol::MachineHealth& health,
                                   Time now) {
  const protocol::MachineHealth before = std::exchange(health_[machine], health);
  if (health.slowness != before.slowness) {
    Json change = record(health.slowness ? "machine_slow" : "machine_recovered", machine);
    if (health.slowness) change.update(describe_slowness(health.slowness));
    tell_if_first_live({now, false, pack(change)});
  }
  if (health.draining != before.draining) {
    const char* event = health.draining ? "machine_draining" : "machine_undrained";
    tell_if_first_live({now, false, pack(record(event, machine))});
  }
}

void EventRecorder::tell_if_first_live(Heard heard) {
  std::erase_if(left_to_others_,
                [&](const Heard& old) { return !old.final && heard.at - old.at > kHandover; });
  left_to_others_.push_back(std::move(heard));
  if (!is_first_live()) return;
  for (const Heard& each : std::exchange(left_to_others_, {}))
    fresh_.push_back(unpack(each.record));
}

void EventRecorder::machine_added() {
  not_joined_.insert(static_cast<MachineId>(states_.size()));
  states_.emplace_back();
  suspected_at_.emplace_back();
}

void EventRecorder::machine_joined(MachineId machine) {
  not_joined_.erase(machine);
  if (machine != self_) return;
  left_to_others_.clear();
  fresh_.push_back(record("machine_joined", self_));
  fresh_.back()["slots"] = plan_.hosts[self_].slots;
}

void EventRecorder::link_stuck(MachineId machine, const std::string& seen) {
  Json entry = record("link_stuck", machine);
  entry["cause"] = seen;
  fresh_.push_back(std::move(entry));
}

void EventRecorder::world_started(WorldId world) {
  const Directory& directory = *directory_;
  for (Rank rank = directory.world(world).first; rank < directory.world(world).end; ++rank) {
    const Place place = directory.place_of(rank);
    latest_in(place) = rank;
    if (place.machine != self_ || plan_.has_attempts()) continue;
    Json entry = record("rank_joined", self_);
    entry["rank"] = rank;
    if (directory.original_of(rank) != rank) entry["like"] = directory.original_of(rank);
    fresh_.push_back(std::move(entry));
  }
}

void EventRecorder::world_ended(WorldId world) {
  const Directory& directory = *directory_;
  for (Rank rank = directory.world(world).first; rank < directory.world(world).end; ++rank) {
    const Place place = directory.place_of(rank);
    if (latest_in(place) == rank && !is_final(states_[place.machine]))
      latest_in(place) = kMostRanks;
  }
}

void EventRecorder::rank_failed(const protocol::RankEnd& end) {
  // Each attempt has an end of its own.
  if (!plan_.has_attempts())
    failed_ranks_.emplace_back(end.rank, end.wait_status, directory_->machine_of(end.rank));
  if (directory_->machine_of(end.rank) != self_) return;
  Json failure = record("rank_failed", self_);
  failure["rank"] = end.rank;
  const auto why = not_started_.extract(end.rank);
  failure["cause"] =
      why ? "could not be started: " + why.mapped() : describe_wait_status(end.wait_status);
  fresh_.push_back(std::move(failure));
}

void EventRecorder::rank_aborted(Rank rank, const protocol::Verdict& verdict) {
  fresh_.push_back(record("rank_aborted", self_));
  fresh_.back().update({{"rank", rank}, {"status", verdict.status}, {"cause", verdict.reason}});
}

void EventRecorder::rank_halted(Rank rank, Halt halt, Time lasted) {
  Json entry = record(halt == Halt::kNone ? "rank_resumed" : "rank_stopped", self_);
  entry.update({{"rank", rank}, {"seconds", rounded_seconds(lasted)}});
  if (halt != Halt::kNone) entry["cause"] = name_of(halt);
  fresh_.push_back(std::move(entry));
}

void EventRecorder::lock_event(const protocol::LockEvent& event) {
  using Kind = protocol::LockEvent::Kind;
  constexpr std::array kNames{"lock_reclaimed", "waiter_dropped", "operation_refused",
                              "lock_held_long"};
  const MachineId home = directory_->machine_of(event.origin);
  Json entry =
      record(kNames.at(static_cast<std::size_t>(event.kind)), home != kNowhere ? home : self_);
  entry.update({{"rank", event.origin},
                {"target", event.target},
                {"window", name_of_window(event.window)},
                {"seconds", rounded_seconds(event.idle)},
                {"waiters", event.waiters}});
  if (event.kind == Kind::kReclaimed || event.kind == Kind::kWaiterDropped) {
    entry["cause"] = name_of(event.cause);
  }
  if (event.kind == Kind::kReclaimed) entry["bytes"] = event.bytes;
  if (!event.mirrored.empty()) entry.update({{"window", event.mirrored}, {"mirrored", true}});
  fresh_.push_back(std::move(entry));
}

void EventRecorder::checkpoint_event(const protocol::CheckpointEvent& event) {
  constexpr std::array kNames{"checkpoint_lost", "checkpoint_at_risk", "checkpoint_safe"};
  Json entry = record(event.save ? (event.save->lacked_memory ? "checkpoint_put_off" : "save")
                      : !event.trouble.empty() ? "checkpoint_folder"
                      : event.left_unwritten   ? "checkpoint_unwritten"
                      : event.is_placement     ? "window_placed"
                                               : kNames.at(event.copies),
                      self_);
  if (!event.name.empty()) entry.update({{"name", event.name}, {"step", event.step}});
  if (event.holders) entry.update({{"mirrored", true}, {"holders", *event.holders}});
  if (entry["event"] == kNames[0]) entry["on_disk"] = name_of(event.on_disk);
  if (!event.trouble.empty()) entry["cause"] = event.trouble;
  if (event.save && !event.save->lacked_memory) {
    entry.update({{"rank", event.save->rank},
                  {"bytes", event.save->bytes},
                  {"pause", to_seconds(event.save->pause)},
                  {"seconds", to_seconds(event.save->duration)}});
  }
  fresh_.push_back(std::move(entry));
}

Json EventRecorder::take() { return std::exchange(fresh_, Json::array()); }

bool EventRecorder::has_majority() const {
  std::size_t voters = 0;
  std::size_t live = 0;
  for (MachineId machine = 0; machine < states_.size(); ++machine) {
    if (is_final(states_[machine]) || not_joined_.contains(machine)) continue;
    ++voters;
    if (states_[machine] == MachineState::kLive) ++live;
  }
  return !is_final(states_[self_]) && 2 * live > voters;
}

Json EventRecorder::outcome(const protocol::Verdict& verdict) const {
  Json lost_machines = Json::array();
  for (MachineId machine = 0; machine < states_.size(); ++machine) {
    const MachineState state = states_[machine];
    if (state == MachineState::kRetired || not_joined_.contains(machine)) continue;
    if (is_final(state) || (state != MachineState::kLive && !verdict.all_ended))
      lost_machines.push_back({machine, state, ranks_on(machine)});
  }
  Strings added;
  for (const Host& host : std::span(plan_.hosts).subspan(plan_.first_hosts()))
    added.push_back(host.name);
  const bool expelled = is_final(states_[self_]);
  return {{"status", verdict.status},
          {"reason", verdict.reason},
          {"expelled", expelled},
          {"majority", has_majority()},
          {"first_live", is_first_live()},
          {"failed_ranks", failed_ranks_},
          {"lost_machines", lost_machines},
          {"overtook_abort", verdict.overtook_abort},
          {"leftovers", verdict.leftovers},
          {"had_new_ranks", directory_->worlds() > 1},
          {"added", added},
          {"retired", states_[self_] == MachineState::kRetired}};
}

}  // namespace tidelock::launch
