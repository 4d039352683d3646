#include "protocol/data/local_ranks.hpp"

namespace tidelock::protocol::data {

LocalRanks::LocalRanks(const ServerSupport& support, Handlers& handlers, Chores& chores)
    : context_(support.context),
      support_(support),
      chores_(chores),
      by_rank_(0, context_.directory.ranks()),
      in_service_(0, context_.directory.machine(context_.self).slots) {
  handlers.mail.add(wire::Kind::kIntent, std::bind_front(&LocalRanks::mail_server, this));
}

void LocalRanks::call_round_of_aliases() {
  chores_.add([this](Turn& turn) {
    if (context_.expelled) return;
    aliases_.make_round([&](auto method) { each_server(turn, method); });
  });
}

void LocalRanks::follow_new_bytes(Turn& turn, Rank rank, ContextId window) {
  bool is_alias = false;
  with_server(turn, rank, [&](Server& server) { is_alias = server.must_take_turns(rank, window); });
  if (is_alias) each_server(turn, &Server::mark_aliases);
}

void LocalRanks::add_ranks(std::size_t total) {
  const std::lock_guard lock(service_mutex_);
  by_rank_.skip_to(context_.directory.skipped_to());
  by_rank_.grow_to(total, [&](Rank rank, std::atomic<LocalRank*>& entry) {
    if (!context_.is_local(rank)) return;
    entry = &entries_.try_emplace(rank, support_, writers_, aliases_, rank).first->second;
    put_in_service(*entry);
  });
}

bool LocalRanks::has_entries(Rank first, Rank end) {
  const std::lock_guard lock(service_mutex_);
  const auto any_in = [&](const auto& all) {
    return all.lower_bound(first) != all.lower_bound(end);
  };
  return any_in(entries_) || any_in(hidden_) || any_in(for_ended_);
}

void LocalRanks::put_in_service(LocalRank& rank) {
  std::size_t gap = 0;
  while (gap < in_service_.size() && in_service_[gap].load() != nullptr) ++gap;
  in_service_.grow_to(gap + 1);
  in_service_[gap] = &rank;
}

void LocalRanks::follow_idleness(LocalRank& target) {
  target.is_idle = !target.is_idle;
  const std::lock_guard lock(service_mutex_);
  if (!target.is_idle) return put_in_service(target);
  target.server.free_tables();
  take_out_of_service(target);
}

void LocalRanks::take_out_of_service(const LocalRank& rank) {
  for (std::atomic<LocalRank*>& place : in_service_) {
    if (place == &rank) place = nullptr;
  }
}

void LocalRanks::world_ended() {
  has_ended_ = true;
  const Directory& directory = context_.directory;
  const std::lock_guard lock(service_mutex_);
  for (std::atomic<LocalRank*>& place : in_service_) {
    const LocalRank* each = place;
    if (each != nullptr && directory.is_forgotten(directory.world_of(each->rank))) place = nullptr;
  }
}

std::vector<Rank> LocalRanks::with_entries() {
  const std::lock_guard lock(service_mutex_);
  std::vector<Rank> ranks;
  ranks.reserve(entries_.size());
  for (const auto& [rank, entry] : entries_) ranks.push_back(rank);
  return ranks;
}

bool LocalRanks::hide_ended(Turn& turn) {
  if (!std::exchange(has_ended_, false)) return false;
  for (const Rank rank : with_entries()) {
    if (!context_.directory.world(context_.directory.world_of(rank)).has_ended) continue;
    LocalRank& entry = at(rank);
    with_server(turn, rank, [&](Server& server) {
      entry.is_hidden = server.is_idle() && !entry.slice_queued;
      if (entry.is_hidden) server.describe(of_hidden_);
    });
    if (!entry.is_hidden) continue;
    const std::lock_guard lock(service_mutex_);
    take_out_of_service(entry);
    if (for_ended_.empty()) {
      for_ended_.insert(entries_.extract(rank));
    } else {
      by_rank_[rank] = nullptr;
      hidden_.insert(entries_.extract(rank));
    }
  }
  return !hidden_.empty();
}

void LocalRanks::describe(Turn& turn, Snapshot& snapshot) {
  snapshot.counters = of_hidden_.counters;
  for (const Rank rank : with_entries())
    with_server(turn, rank, [&](Server& server) { server.describe(snapshot); });
}

// The clock is read under the lock, so no other thread acts there between a lease and its use.
void LocalRanks::enter(Turn& turn, LocalRank& target) {
  leave(turn);
  target.server_mutex.lock();
  turn.target = &target;
  turn.now = context_.clock.now();
  target.turn = &turn;
  target.now = std::max(target.now, turn.now.running);
}

void LocalRanks::leave(Turn& turn) {
  turn.stop_writing();
  if (turn.target == nullptr) return;
  LocalRank& target = *std::exchange(turn.target, nullptr);
  target.server.open_gates();
  if (target.is_hidden) [[unlikely]] {
    return target.server_mutex.unlock();
  }
  if (target.server.busy() && !context_.expelled && !std::exchange(target.slice_queued, true)) {
    chores_.add([this, &target](Turn& later) {
      enter(later, target);
      target.slice_queued = false;
      if (!context_.expelled) target.server.work();
      leave(later);
    });
  }
  if (target.server.is_idle() != target.is_idle) follow_idleness(target);
  target.server_mutex.unlock();
}

void LocalRanks::with_server(Turn& turn, Rank rank, const std::function<void(Server&)>& action) {
  LocalRank& target = at(rank);  // once, since hide_ended() may point the rank at another entry
  enter(turn, target);
  action(target.server);
  leave(turn);
}

void LocalRanks::each_server(Turn& turn, const std::function<void(Server&)>& action) {
  each([&](LocalRank& target) {
    enter(turn, target);
    action(target.server);
    leave(turn);
  });
}

// Each thread loops its own records back, so two threads' could change places. Only an empty record
// goes that way, and has the server take its mail.
std::byte* LocalRanks::mail_server(Turn& turn, const wire::Header& header) {
  wire::start_record(turn.loopback.extend(wire::record_bytes(0)),
                     {0, header.kind, header.source, header.destination});
  LocalRank& receiver = at(header.destination);
  turn.start_writing(receiver.mail_mutex);
  return wire::start_record(receiver.mail.extend(wire::record_bytes(header.body_bytes)), header);
}

void LocalRanks::publish(Turn& turn) {
  for (LocalRank* receiver : turn.inboxes) {
    const std::lock_guard lock(receiver->inbox_mutex);
    receiver->to_publish = nullptr;
    context_.host.publish(receiver->rank);
  }
  turn.inboxes.clear();
}

}  // namespace tidelock::protocol::data
