#include "protocol/mirror/window_state.hpp"

namespace tidelock::protocol::mirror {

using wire::Kind;

WindowState::WindowState(Rank target, Time hold_limit, Storage storage)
    : target_(target), hold_limit_(hold_limit), storage_(storage) {
  if (!storage.awaits_image) note_change();
  start_server();
}

void WindowState::apply(Bytes bytes) {
  const Entry entry = wire::take<Entry>(bytes).value();
  invariant(entry.answered == answered_, "every copy of a mirrored window gives the same answers");
  time_ = entry.time;
  if (!storage_.has_folder || storage_.awaits_image) return act_on(entry, bytes);
  // Writes count by themselves. An answer can save them, or end an update that would be reported.
  const Server::Legacy before = server_->legacy(target_, kContext);
  act_on(entry, bytes);
  const bool has_answered = answered_ != entry.answered && entry.what != Entry::What::kWritten;
  if (server_->legacy(target_, kContext) != before || (before.has_updates && has_answered))
    note_change();
}

void WindowState::act_on(const Entry& entry, Bytes bytes) {
  const auto rank = static_cast<Rank>(entry.rank);
  switch (entry.what) {
    case Entry::What::kTick:
      server_->tick();
      break;
    case Entry::What::kRequests:
      take_requests(entry.machine, entry.requests, bytes);
      break;
    case Entry::What::kFence:
      users_[rank] = {entry.machine, time_};
      server_->fence_off_origin(rank);
      break;
    case Entry::What::kRankLost:
      users_.at(rank).is_lost = true;
      server_->origin_lost(rank, Cause::kFailed);
      break;
    case Entry::What::kSilence:
      lose_machine(entry.machine, Cause::kUnreachable);
      break;
    case Entry::What::kMachineFailed:
      lose_machine(entry.machine, Cause::kFailed);
      break;
    case Entry::What::kImageBegins:
      incoming_.clear();
      break;
    case Entry::What::kImagePart:
      std::ranges::copy(bytes, incoming_.extend(bytes.size()));
      break;
    case Entry::What::kImageEnds:
      load_image();
      break;
    case Entry::What::kWritten:
      note_written(wire::take<Written>(bytes).value());
      break;
  }
  finish_work();
}

// Slices would need entries of their own, and a window is small enough to do without them.
void WindowState::finish_work() {
  while (server_->busy()) server_->work();
}

// After a takeover, some of the records may have been taken before.
void WindowState::take_requests(MachineId machine, const Requests& requests, Bytes records) {
  Session& session = sessions_[machine];
  session.answers.drop_before(requests.heard);
  const bool is_new_echo = requests.echo > session.echo;
  session.echo = std::max(session.echo, requests.echo);
  if (is_new_echo) server_->retry();
  const Position end = requests.position + records.size();
  if (requests.position > session.taken || end <= session.taken) {
    if (listener != nullptr && !records.empty()) listener->session_changed(machine, false);
    return;
  }
  records = records.last(end - std::exchange(session.taken, end));
  session.has_spoken = true;
  ++deliveries_;
  if (listener != nullptr) listener->session_changed(machine, false);
  while (const wire::Record record = wire::take_record(records)) take_request(machine, record);
}

void WindowState::take_request(MachineId machine, const wire::Record& record) {
  const Rank origin = record.header.source;
  const Kind kind = record.header.kind;
  if (kind == Kind::kLock || kind == Kind::kQuery || kind == Kind::kMirrorCall) {
    const User& user = users_.try_emplace(origin, User{machine}).first->second;
    if (kind == Kind::kLock && user.fenced_at) return;
  }
  if (kind == Kind::kOriginState) {
    const wire::Condition condition = record.as<wire::OriginState>().value().condition;
    server_->origin_changed(origin, condition);
    if (condition == wire::Condition::kFailed) users_.erase(origin);
    return finish_work();
  }
  if (kind == Kind::kMirrorCall) {
    syncs_.push_back({origin, record.as<wire::MirrorCall>().value().call});
    return;
  }
  if (kind == Kind::kRevokeDone) {
    return server_->revoke_done(origin, record.as<wire::EpochId>().value_or(0));
  }
  if (const auto query = kind == Kind::kQuery ? record.as<wire::Query>() : std::nullopt;
      query && query->topic == wire::Topic::kGeometry && query->address > bytes_.size()) {
    finish_work();
    bytes_.grow(query->address);
    note_change();
    renew();
  }
  server_->handle(record, {.delivery = deliveries_, .source = Source{machine} + 1});
}

void WindowState::lose_machine(MachineId machine, Cause cause) {
  const auto is_there = [&](Rank rank) {
    const auto found = users_.find(rank);
    return found != users_.end() && found->second.machine == machine;
  };
  server_->origins_lost(is_there, cause);
  sessions_[machine].has_spoken = false;
  if (cause != Cause::kFailed) return;
  std::erase_if(users_, [&](const auto& each) { return each.second.machine == machine; });
  sessions_.erase(machine);
}

std::byte* WindowState::send(const wire::Header& header) {
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  answered_ += bytes;
  const auto user = users_.find(header.destination);
  if (user == users_.end()) {
    nowhere_.clear();
    return nowhere_.extend(bytes);
  }
  if (listener != nullptr) listener->session_changed(user->second.machine, true);
  return sessions_[user->second.machine].answers.append(header);
}

Time WindowState::wanted_at(Rank origin, Time needed) {
  const auto user = users_.find(origin);
  if (user == users_.end()) return kLongAgo;
  const Time echo = sessions_[user->second.machine].echo;
  if (echo < needed && listener != nullptr) listener->ask_for_echo(user->second.machine, needed);
  return echo;
}

void WindowState::depend_on(Rank origin) { wanted_at(origin, time_ - timing::kProbeEvery); }

void WindowState::lock_event(const LockEvent& event) {
  if (listener != nullptr) listener->lock_event(event);
}

TargetSnapshot WindowState::describe_lock() {
  Snapshot snapshot;
  server_->describe(snapshot);
  return snapshot.targets.empty() ? TargetSnapshot{} : std::move(snapshot.targets.front());
}

void WindowState::start_server() {
  std::function<void(std::span<const Run>)> before_write;
  if (storage_.has_folder) before_write = std::bind_front(&WindowState::keep_old_bytes, this);
  server_ = std::make_unique<Server>(static_cast<Server::Host&>(*this), time_, hold_limit_);
  server_->expose(target_, {.window = kContext, .size = bytes_.size()},
                  bytes_.memory(before_write));
}

// The new server is as one that has read a snapshot. Its work waits for the next entry.
void WindowState::renew() {
  Buffer target;
  Archive out(target);
  server_->archive(out, target_, kContext);
  start_server();
  Archive in(target.view());
  server_->archive(in, target_, kContext);
}

void WindowState::archive(Archive& io) {
  io(time_, answered_, deliveries_, storage_, changes_, changes_written_, unwritten_since_,
     last_image_, has_given_up_);
  io.array(incoming_);
  io.array(syncs_);
  io.map(users_, [&](User& user) { io(user); });
  io.map(sessions_, [&](Session& session) {
    io(session.taken, session.echo, session.has_spoken);
    session.answers.archive(io);
  });
  bytes_.archive(io);
  if (io.is_reading()) start_server();
  server_->archive(io, target_, kContext);
}

void WindowState::write_snapshot(Buffer& snapshot) {
  snapshot.reserve(bytes_.size() + wire::kFragmentBytes);
  Archive io(snapshot);
  archive(io);
}

void WindowState::read_snapshot(Bytes snapshot) {
  users_.clear();
  sessions_.clear();
  undo_ = {};
  Archive io(snapshot);
  archive(io);
}

}  // namespace tidelock::protocol::mirror
