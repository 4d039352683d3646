#include "protocol/machine.hpp"

#include "base/point.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/cluster/datagram.hpp"
#include "protocol/queue/tally.hpp"

namespace tidelock::protocol {

Machine::Machine(Directory& directory, MachineId self, std::size_t links_per_peer, Host& host,
                 Transport& transport)
    : directory_(directory),
      self_(self),
      host_(host),
      clock_([&host] { return host.read_clock(); }),
      lease_clock_(clock_.now().real),
      peers_(directory.machines()),
      data_(directory, self, links_per_peer, {clock_, lease_clock_, host, transport, *this}),
      membership_(directory, self, *this, running()) {
  add_local_ranks(kFirstWorld);
  LocalWorld& first = worlds_.at(kFirstWorld);
  // An ensemble's leader sees to that.
  first.awaits_writes = host.disk() != nullptr && host.disk()->members == nullptr;
  if (first.ranks.empty()) errands_.emplace_back([this, &first] { announce_progress(first); });
  if (has_teams() && directory.start().added.empty()) tell_membership(&Membership::start_teams);
}

Machine::~Machine() = default;

void Machine::post(std::function<void()> errand) {
  std::unique_lock lock(errands_mutex_);
  errands_.push_back(std::move(errand));
  if (errands_.size() > 1) return;
  lock.unlock();
  host_.errands_waiting();
}

void Machine::run_errands() {
  for (std::unique_lock lock(errands_mutex_); !errands_.empty(); lock.lock()) {
    const std::function<void()> errand = std::move(errands_.front());
    errands_.pop_front();
    lock.unlock();
    errand();
  }
}

void Machine::settle() {
  run_errands();
  data_.flush(turn_);
  if (!unannounced_.empty()) {
    announce_ends();
    data_.flush(turn_);
  }
  if (is_ensemble()) follow_attempts();
}

void Machine::advance_clock() {
  const Time slept = clock_.advance();
  if (slept > 0s) membership_.woke(slept, running());
  // Ranks cannot tell a freeze from their own work, and must hear of it before any later news.
  if (slept >= timing::kHarmless) post([this] { tell_all(wire::Silence{self_, false}); });
}

bool Machine::is_patient() {
  return ask_membership([](const Membership& membership) { return membership.is_patient(); });
}

void Machine::beat() {
  tell_membership(&Membership::tick);
  if (!is_ensemble()) return;
  const std::lock_guard lock(membership_mutex_);
  advance_clock();
  host_.write_assurance(membership_.assured_until(clock_.now()), membership_.is_out());
}

// A datagram carries the lease clock, because its news too may follow from an abandoned call.
void Machine::send_datagram(MachineId to, Bytes payload) {
  const bool has_room =
      payload.size() + sizeof(health::Preface) <= cluster::kLargestPayload ||
      payload.size() > cluster::kLargestPayload;  // then it has two packets anyway
  const std::optional<health::Preface> preface = has_room ? monitor_.preface(to) : std::nullopt;
  std::vector<std::byte> stamped((preface ? sizeof *preface : 0) + sizeof(std::int64_t) +
                                 payload.size());
  std::byte* next = preface ? wire::put(stamped.data(), *preface) : stamped.data();
  std::ranges::copy(payload, wire::put(next, lease_clock_.read(clock_.now()).count()));
  host_.send_datagram(to, stamped);
}

// The clock stays as it is, since the engine hears nobody meanwhile.
void Machine::excuse_silence(Time so_far) {
  if (directory_.start().hold_limit != 0s && so_far > directory_.start().hold_limit) return;
  const std::lock_guard lock(membership_mutex_);
  for (MachineId to = 0; to < directory_.machines(); ++to) {
    if (to != self_ && !is_parted(membership_.state(to))) host_.send_datagram(to, {});
  }
}

void Machine::datagram(MachineId from, Bytes payload, std::optional<Time> arrived) {
  if (from == self_) return;
  if (payload.empty()) return tell_membership(&Membership::excused, from);
  payload = monitor_.receive(from, payload, arrived ? *arrived : host_.read_clock());
  Bytes whole = payload;
  const auto stamp = wire::take<std::int64_t>(payload);
  if (!stamp || take_balancing(from, whole) || take_muster_note(from, whole)) return;
  if (*stamp == wire::Vouch::kMark) {
    const auto vouch = wire::take<wire::Vouch>(whole);
    if (vouch) post([=, this] { follow_vouch(from, *vouch, Standing::Way::kDatagram); });
    return;
  }
  if (*stamp == Sounding::kMark) {
    const auto sounding = wire::take<Sounding>(whole);
    if (sounding) post([=, this] { follow_sounding(from, *sounding); });
    return;
  }
  lease_clock_.catch_up(Time(*stamp), clock_.now());
  tell_membership(&Membership::receive, from, payload);
}

void Machine::connected(LinkId link) {
  data_.links().resume(turn_, link, true);
  tell_membership(&Membership::stream_connected, link.peer);
}

void Machine::crash_confirmed(MachineId peer) {
  tell_membership(&Membership::crash_confirmed, peer);
}

void Machine::abort_job(const Verdict& verdict) {
  tell_membership(&Membership::announce_abort, verdict);
}

void Machine::machine_changed(MachineId machine, MachineState state) {
  post([=, this] { follow_machine(machine, state); });
}

void Machine::rank_failed(const RankEnd& end) {
  post([=, this] { follow_failure(end); });
}

void Machine::all_finalized(WorldId world) {
  post([=, this] {
    worlds_.at(world).all_finalized = true;
    if (world == kFirstWorld) judge_queues();
    const LocalWorld& finalized = worlds_.at(world);
    tell(finalized, wire::AllFinalized{!finalized.progress.unfinished_queue.empty()});
  });
}

void Machine::job_failed(const Verdict& flaw) {
  post([=, this] { host_.job_failed(flaw); });
}

void Machine::dismiss_ranks() {
  post([this] { host_.dismiss_ranks(); });
}

void Machine::job_ended(const Verdict& verdict) {
  post([=, this] {
    point("job_ended");
    host_.job_ended(verdict);
  });
}

void Machine::lock_event(const LockEvent& event) {
  post([=, this] {
    announce_lost_lock(event);
    host_.lock_event(event);
  });
}

void Machine::checkpoint_event(const CheckpointEvent& event) {
  post([=, this] {
    host_.checkpoint_event(event);
    if (event.save && event.save->is_progress) note_progress(event.save->rank);
    std::int32_t& code = worlds_.at(kFirstWorld).progress.exit_code;
    if (event.left_unwritten && code == 0 && host_.disk()->members == nullptr)
      code = LocalProgress::kSaveUnwritten;
  });
}

void Machine::tick() {
  run_errands();
  call_off_orphans();
  erase_worlds();
  data_.tick(turn_);
  stores_.tick();
  mirrors_.tick(turn_);
  tick_peers();
  tick_health();
  revocations_.tick(running());
  tick_pending_failures();
  tick_ranks();
  tell_finalized();
  follow_last_writes();
  judge_queues();
  follow_musters();
  follow_drain();
  lead_.is_due = true;
  if (!is_ensemble()) return;
  for (const auto& [id, world] : worlds_) attempts_due_.insert(id);
}

Snapshot Machine::snapshot() {
  Snapshot snapshot;
  for (const Peer& peer : peers_) snapshot.machines.push_back(peer.state);
  snapshot.stuck_with = ask_membership(std::mem_fn(&Membership::accusers));
  for (const Rank rank : directory_.ranks_between(0, static_cast<Rank>(directory_.ranks()))) {
    if ((failed_.contains(rank) || is_final(peers_[directory_.machine_of(rank)].state)) &&
        !is_forgotten(rank)) {
      snapshot.failed_ranks.push_back(rank);
    }
  }
  data_.ranks().describe(turn_, snapshot);
  stores_.describe(turn_, snapshot);
  mirrors_.describe(turn_, snapshot);
  mirrors_.for_each_copy(turn_, wire::MirrorUse::kQueue, [&](const auto& placement, Bytes bytes) {
    for (MirrorSnapshot& each : snapshot.mirrors) {
      if (each.name == placement.name) queue::count_tasks(bytes, each);
    }
  });
  return snapshot;
}

}  // namespace tidelock::protocol
