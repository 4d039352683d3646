// Sends each record on its way: to a local target, to a local rank, or onto a link.
#include "base/invariant.hpp"
#include "protocol/data/local_rank.hpp"
#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol {
namespace {

using wire::Kind;

constexpr std::size_t kMostLinksPerPeer = 16;
constexpr std::size_t kMostLinks = 4096;  // each takes a descriptor, and its own packets
constexpr Time kIdleAfter = 100us;        // for a thread that has served no rank

// Whether the record goes the way of a request. Answers return on the link that their request took.
bool is_from_origin(Kind kind) { return !wire::is_reply(kind) && kind != Kind::kRevoke; }

}  // namespace

std::uint32_t DataPath::most_links_per_peer(const Directory& directory) {
  const std::size_t machines = directory.start().machines.size();  // so it never changes
  std::size_t slots = 0;
  for (MachineId id = 0; id < machines; ++id)
    slots = std::max<std::size_t>(slots, directory.machine(id).slots);
  const std::size_t most = std::min({slots, kMostLinksPerPeer, kMostLinks / machines});
  return static_cast<std::uint32_t>(std::max<std::size_t>(most, 1));
}

DataPath::LocalRank::LocalRank(DataPath& path, Rank id, std::uint32_t its_link_index)
    : data(path),
      rank(id),
      link_index(its_link_index),
      touched(path.directory_.machines()),
      server(*this, now, path.directory_.start().hold_limit) {}

DataPath::DataPath(const Directory& directory, MachineId self, std::size_t links_per_peer,
                   const Parts& parts)
    : directory_(directory),
      self_(self),
      clock_(parts.clock),
      lease_clock_(parts.lease_clock),
      host_(parts.host),
      transport_(parts.transport),
      control_(parts.control),
      locals_(0, directory.machine(self).slots),
      local_index_(0, directory.ranks()),
      link_index_of_(0, directory.ranks()),
      fenced_(0, directory.ranks()),
      peers_(directory.machines()),
      most_links_per_peer_(most_links_per_peer(directory)),
      links_per_peer_(std::clamp<std::size_t>(links_per_peer, 1, most_links_per_peer_)),
      table_(peers_.size() * most_links_per_peer_) {
  add_ranks(directory.ranks());
}

DataPath::~DataPath() = default;

LinkId DataPath::link_between(Rank origin, Rank target) const {
  return {directory_.machine_of(is_local(origin) ? target : origin),
          link_index_of_[origin].load(std::memory_order_relaxed)};
}

// The clock is read under the lock, so no other thread acts there between a lease and its use.
void DataPath::enter(Turn& turn, LocalRank& target) {
  leave(turn);
  target.server_mutex.lock();
  turn.target_ = &target;
  turn.now_ = clock_.now();
  target.turn = &turn;
  target.now = std::max(target.now, turn.now_.running);
}

void DataPath::leave(Turn& turn) {
  stop_writing(turn);
  if (turn.target_ == nullptr) return;
  LocalRank& target = *std::exchange(turn.target_, nullptr);
  target.server.open_gates();
  if (target.server.busy() && !expelled_ && !std::exchange(target.slice_queued, true)) {
    add_chore([this, &target](Turn& later) {
      enter(later, target);
      target.slice_queued = false;
      if (!expelled_) target.server.work();
      leave(later);
    });
  }
  target.server_mutex.unlock();
}

void DataPath::start_writing(Turn& turn, Mutex& mutex) {
  if (turn.writing_ == &mutex) return;
  stop_writing(turn);
  mutex.lock();
  turn.writing_ = &mutex;
}

void DataPath::stop_writing(Turn& turn) {
  if (turn.writing_ != nullptr) std::exchange(turn.writing_, nullptr)->unlock();
}

void DataPath::with_server(Turn& turn, Rank rank, const std::function<void(Server&)>& action) {
  enter(turn, local(rank));
  action(local(rank).server);
  leave(turn);
}

void DataPath::each_server(Turn& turn, const std::function<void(Server&)>& action) {
  for (const auto& each : locals_) with_server(turn, each->rank, action);
}

// Acts on a record for one of this machine's ranks.
void DataPath::accept(Turn& turn, const wire::Record& record, Server::Arrival arrival) {
  const wire::Header& header = record.header;
  LocalRank& target = local(header.destination);
  if (header.kind != Kind::kCheckpointStore) turn.served_at_ = turn.now_.real;
  if (wire::is_request(header.kind)) {
    if (turn.target_ != &target) enter(turn, target);
    if (header.kind == Kind::kLock && fenced_[header.source].load()) return;
    target.server.handle(record, arrival);
  } else if (header.kind == Kind::kMessage || wire::is_reply(header.kind)) {
    forward(turn, record);
  } else if (header.kind == Kind::kCheckpointStore) {
    accept_for_checkpoint_store(turn, record);
  } else if (header.kind == Kind::kRevoke) {
    if (const auto body = record.as<wire::Revoke>()) revoke(turn, header, body->epoch);
  } else if (header.kind == Kind::kRevokeDone) {
    if (turn.target_ != &target) enter(turn, target);
    if (const auto body = record.as<wire::RevokeDone>()) {
      target.server.revoke_done(header.source, body->epoch);
    }
  }
}

void DataPath::forward(Turn& turn, const wire::Record& record) {
  std::copy_n(record.body.data(), record.body.size(), send(turn, record.header));
}

// The space is this thread's until it next takes or drops a lock.
std::byte* DataPath::send(Turn& turn, const wire::Header& header) {
  if (!is_local(header.destination)) {
    return append(turn,
                  is_from_origin(header.kind) ? link_between(header.source, header.destination)
                                              : link_between(header.destination, header.source),
                  header);
  }
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  if (header.kind == Kind::kCheckpointStore) return mail_checkpoint_store(turn, header);
  if (header.kind == Kind::kRevoke || header.kind == Kind::kRevokeDone ||
      header.kind == Kind::kIntent) {
    return wire::start_record(turn.loopback_.extend(bytes), header);
  }
  LocalRank& receiver = local(header.destination);
  start_writing(turn, receiver.inbox_mutex);
  if (std::exchange(receiver.to_publish, &turn) != &turn) turn.inboxes_.push_back(&receiver);
  return wire::start_record(host_.deliver(receiver.rank, bytes), header);
}

std::byte* DataPath::append(Turn& turn, LinkId id, const wire::Header& header) {
  if (SharedLink* shared = open_link(turn, id)) {
    start_writing(turn, shared->mutex);
    if (shared->link) {
      mark(turn, *shared);
      return append_to(*shared, header, turn.now_);
    }
  }
  turn.void_.clear();
  return turn.void_.extend(wire::record_bytes(header.body_bytes));
}

void DataPath::republish(Turn& turn, Rank rank) { turn.inboxes_.push_back(&local(rank)); }

void DataPath::publish(Turn& turn) {
  invariant(turn.target_ == nullptr && turn.writing_ == nullptr, "a turn ends with no lock held");
  while (!turn.loopback_.empty()) {
    const Buffer records = std::exchange(turn.loopback_, {});
    Bytes rest = records.view();
    while (const auto record = wire::take_record(rest)) accept(turn, record, {});
    leave(turn);
  }
  for (LocalRank* receiver : turn.inboxes_) {
    const std::lock_guard lock(receiver->inbox_mutex);
    receiver->to_publish = nullptr;
    host_.publish(receiver->rank);
  }
  turn.inboxes_.clear();
}

void DataPath::flush(Turn& turn) {
  pass_relayed(turn);
  do {
    publish(turn);
    // The newest first: a grant that follows an unlock has more waiting on it than the unlock has.
    for (; !turn.links_.empty(); turn.links_.pop_back()) transmit(turn, *turn.links_.back());
  } while (pass_relayed(turn));
}

void DataPath::add_chore(std::function<void(Turn&)> chore, Time patience) {
  const Time due = clock_.now().real + patience;
  {
    const std::lock_guard lock(chores_mutex_);
    chores_.emplace(due, Chore{std::move(chore), patience > Time{}});
    count_chores();
  }
  host_.chores_waiting();
}

void DataPath::count_chores() {
  const auto first = chores_.begin();
  chore_due_ = first != chores_.end() && first->second.patient ? first->first : Time{};
  chore_count_ = chores_.size();
}

bool DataPath::has_chore_for(const Turn& turn, Time now) const {
  return has_chores() && (now >= chore_due_.load() || now - turn.served_at_ > kIdleAfter);
}

void DataPath::do_chore(Turn& turn) {
  std::unique_lock lock(chores_mutex_);
  if (chores_.empty()) return;
  const std::function<void(Turn&)> chore = std::move(chores_.begin()->second.action);
  chores_.erase(chores_.begin());
  count_chores();
  lock.unlock();
  turn.now_ = clock_.now();
  chore(turn);
}

}  // namespace tidelock::protocol
