#include "protocol/mirror/sequencer.hpp"

namespace tidelock::protocol::mirror {

using What = Entry::What;

// Any answer that is still kept may have been lost with the last host.
Sequencer::Sequencer(const Surroundings& around, Replica& replica, WindowState& state, Id id,
                     Reign reign, const Placement& placement)
    : around_(around),
      replica_(replica),
      state_(state),
      id_(id),
      reign_(reign),
      name_(placement.name),
      use_{placement.use},
      appended_at_(around.now) {
  state_.listener = this;
  for (const auto& [machine, session] : state_.sessions()) session_changed(machine, true);
  for (const auto& [rank, user] : state_.users()) {
    if (user.fenced_at) awaited_.insert(rank);
  }
  follow_failures();
  append({What::kTick});
  awaited_batch_ = last_;
  if (state_.awaits_image()) read_image();
}

void Sequencer::append(Entry entry, Bytes records) {
  entry.time =
      state_.time() + std::max(1ns, around_.now - std::exchange(appended_at_, around_.now));
  entry.answered = state_.answered();
  last_ = replica_.append(wire::bytes_of(entry), records);
  if (std::exchange(has_answers_, false)) awaited_batch_ = last_;
  for (const MachineId machine : changed_) {
    outlets_[machine].is_changed = false;
    const auto found = state_.sessions().find(machine);
    if (found == state_.sessions().end()) continue;
    marks_.push_back({last_, machine, found->second.answers.end(), found->second.taken});
  }
  changed_.clear();
}

void Sequencer::session_changed(MachineId machine, bool has_answers) {
  has_answers_ |= has_answers;
  if (!std::exchange(outlets_[machine].is_changed, true)) changed_.push_back(machine);
}

void Sequencer::ask_for_echo(MachineId machine, Time needed) {
  Outlet& outlet = outlets_[machine];
  if (outlet.asked_at >= needed || std::exchange(outlet.wants_echo, true)) return;
  due_.insert(machine);
}

void Sequencer::lock_event(const LockEvent& event) {
  LockEvent named = event;
  named.target = 0;
  named.mirrored = name_;
  around_.host.lock_event(named);
}

// Whatever follows from the news of a failure finds the fence in the log.
void Sequencer::receive(MachineId from, Bytes body) {
  if (state_.awaits_image()) return early_.push_back({from, {body.begin(), body.end()}});
  const auto requests = wire::take<Requests>(body);
  if (!requests || body.size() > kLongestTail || is_final(around_.machines.state(from))) return;
  follow_failures();
  for (Bytes rest = body; const wire::Record record = wire::take_record(rest);) {
    if (record.header.kind == wire::Kind::kLock) fence(record.header.source, from);
  }
  append({.what = What::kRequests, .machine = from, .requests = *requests}, body);
  if (busy_.contains(from)) awaited_batch_ = last_;
}

// Its share may be used up by reads that wait for the lock, with the holder's unlock behind them.
void Sequencer::receive(MachineId from, const Demand& demand) {
  busy_.erase(from);
  if (demand.is_busy == 0 || is_final(around_.machines.state(from))) return;
  busy_.insert(from);
  due_.insert(from);
  awaited_batch_ = last_;
}

void Sequencer::fence(Rank rank, MachineId machine) {
  if (!around_.has_failed(rank)) return;
  const auto known = state_.users().find(rank);
  if (known != state_.users().end() && known->second.fenced_at) return;
  awaited_.insert(rank);
  append({What::kFence, machine, rank});
}

void Sequencer::follow_failures() {
  if (const std::uint64_t failures = around_.host.failures();
      std::exchange(failures_, failures) == failures) {
    return;
  }
  for (const auto& [rank, user] : std::map(state_.users())) fence(rank, user.machine);
}

// A window of the job's waits out no silence, whatever the program's error handlers are.
void Sequencer::follow_machines() {
  std::vector<Entry> losses;
  for (const auto& [machine, session] : state_.sessions()) {
    const MachineState state = around_.machines.state(machine);
    if (is_final(state)) {
      losses.push_back({What::kMachineFailed, machine});
    } else if (state != MachineState::kLive && session.has_spoken) {
      losses.push_back({What::kSilence, machine});
    }
  }
  if (!losses.empty()) follow_failures();
  for (const Entry& loss : losses) append(loss);
  std::erase_if(busy_, [&](MachineId each) { return is_final(around_.machines.state(each)); });
  std::erase_if(outlets_,
                [&](const auto& each) { return !state_.sessions().contains(each.first); });
}

void Sequencer::tick() {
  follow_failures();
  if (state_.wants_tick() || !awaited_.empty()) append({What::kTick});
  std::erase_if(awaited_, [&](Rank rank) {
    const auto found = state_.users().find(rank);
    if (found == state_.users().end() || found->second.is_lost) return true;
    const Time waited = state_.time() - *found->second.fenced_at;
    if (waited < timing::kFinalRecordsLimit + timing::kPendingFailureLimit) return false;
    append({What::kRankLost, found->second.machine, rank});
    return true;
  });
  replica_.tell_commits();
  awaited_batch_ = last_;
  due_.merge(owed_);
  owed_.clear();
}

bool Sequencer::is_at_rest() const {
  return !state_.wants_tick() && awaited_.empty() && owed_.empty() && due_.empty() &&
         marks_.empty() && !write_ && !state_.is_unwritten() && state_.syncs() == 0 &&
         replica_.is_at_rest();
}

void Sequencer::flush() {
  Index awaited = 0;
  do {
    replica_.flush(awaited_batch_ > replica_.committed());
    awaited = awaited_batch_;
    follow_writes();
  } while (awaited != awaited_batch_);
  for (; !marks_.empty() && marks_.front().batch <= replica_.committed(); marks_.pop_front()) {
    const Mark& mark = marks_.front();
    Outlet& outlet = outlets_[mark.machine];
    outlet.answers = mark.answers;
    outlet.taken = mark.taken;
    const bool is_due = outlet.answers > outlet.answers_sent ||
                        outlet.taken - outlet.taken_sent >= kLoadStep ||
                        busy_.contains(mark.machine);
    (is_due ? due_ : owed_).insert(mark.machine);
  }
  for (const MachineId machine : std::exchange(due_, {})) send(machine);
}

void Sequencer::send(MachineId to) {
  const auto found = state_.sessions().find(to);
  if (found == state_.sessions().end()) return;
  const Stream& stream = found->second.answers;
  Outlet& outlet = outlets_[to];
  Position& sent = outlet.answers_sent;
  sent = std::max(sent, stream.begin());
  const Position end = std::max(sent, outlet.answers);
  if (outlet.wants_echo) outlet.asked_at = state_.time();
  const std::uint32_t share = busy_.contains(to) ? share_among(busy_.size()) : 0;
  while (sent < end || outlet.taken_sent < outlet.taken || outlet.wants_echo) {
    const Answers note{reign_,
                       sent,
                       outlet.taken_sent = outlet.taken,
                       state_.time(),
                       std::exchange(outlet.wants_echo, false),
                       share};
    around_.post.send(to, id_, note, stream.take_note(sent, end));
  }
}

}  // namespace tidelock::protocol::mirror
