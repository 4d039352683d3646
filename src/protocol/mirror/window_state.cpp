#include "protocol/mirror/window_state.hpp"

#include <bit>

#include "wire/mirror.hpp"

namespace tidelock::protocol::mirror {
namespace {

using wire::Kind;

constexpr std::int64_t kPage = 4096;

struct PlainMemory final : Memory {
  explicit PlainMemory(std::byte* bytes) : Memory(bytes) {}
};

bool is_zero_page(const std::byte* page) {
  static constexpr std::array<std::byte, kPage> kZeros{};
  return std::memcmp(page, kZeros.data(), kPage) == 0;
}

}  // namespace

WindowState::WindowState(Rank target, Time hold_limit) : target_(target), hold_limit_(hold_limit) {
  resize(0);
  start_server();
}

void WindowState::apply(Bytes bytes) {
  const Entry entry = wire::take<Entry>(bytes).value();
  invariant(entry.answered == answered_, "every copy of a mirrored window gives the same answers");
  time_ = entry.time;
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
  if (kind == Kind::kLock || kind == Kind::kQuery) {
    const User& user = users_.try_emplace(origin, User{machine}).first->second;
    if (kind == Kind::kLock && user.fenced_at) return;
  }
  if (kind == Kind::kOriginState) {
    const wire::Condition condition = record.as<wire::OriginState>().value().condition;
    server_->origin_changed(origin, condition);
    if (condition == wire::Condition::kFailed) users_.erase(origin);
    return finish_work();
  }
  if (kind == Kind::kRevokeDone) {
    return server_->revoke_done(origin, record.as<wire::EpochId>().value_or(0));
  }
  if (const auto query = kind == Kind::kQuery ? record.as<wire::Query>() : std::nullopt;
      query && query->topic == wire::Topic::kGeometry && query->address > size_) {
    finish_work();
    resize(query->address);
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

// The server must be renewed or started before it next acts.
void WindowState::resize(std::int64_t size) {
  size_ = size;
  if (bytes_ && size <= capacity_) return;
  const auto capacity = std::bit_ceil<std::uint64_t>(std::max(size, kPage));
  decltype(bytes_) larger(static_cast<std::byte*>(std::calloc(capacity, 1)));
  if (!larger) throw std::bad_alloc();
  for (std::int64_t at = 0; at < capacity_; at += kPage) {
    if (!is_zero_page(bytes_.get() + at)) std::memcpy(larger.get() + at, bytes_.get() + at, kPage);
  }
  bytes_ = std::move(larger);
  capacity_ = static_cast<std::int64_t>(capacity);
}

void WindowState::start_server() {
  server_ = std::make_unique<Server>(static_cast<Server::Host&>(*this), time_, hold_limit_);
  server_->expose(target_, {.window = kContext, .size = size_},
                  std::make_unique<PlainMemory>(bytes_.get()));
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

void WindowState::archive_all_but_bytes(Archive& io) {
  io(time_, answered_, deliveries_);
  io.map(users_, [&](User& user) { io(user); });
  io.map(sessions_, [&](Session& session) {
    io(session.taken, session.echo, session.has_spoken);
    session.answers.archive(io);
  });
  server_->archive(io, target_, kContext);
}

void WindowState::write_snapshot(Buffer& snapshot) {
  Archive io(snapshot);
  io(size_);
  archive_all_but_bytes(io);
  snapshot.reserve(snapshot.size() + capacity_ + capacity_ / kPage);
  for (std::int64_t at = 0; at < size_; at += kPage) {
    if (!io.pass(is_zero_page(bytes_.get() + at))) io.bytes(bytes_.get() + at, kPage);
  }
}

void WindowState::read_snapshot(Bytes snapshot) {
  Archive io(snapshot);
  users_.clear();
  sessions_.clear();
  bytes_.reset();
  capacity_ = 0;
  resize(io.pass(size_));
  start_server();
  archive_all_but_bytes(io);
  for (std::int64_t at = 0; at < size_; at += kPage) {
    if (!io.pass(false)) io.bytes(bytes_.get() + at, kPage);
  }
}

}  // namespace tidelock::protocol::mirror
