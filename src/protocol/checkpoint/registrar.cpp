#include "protocol/checkpoint/registrar.hpp"

#include "protocol/checkpoint/disk.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::size_t kPartBytes = 1024 * sizeof(Segment);  // of a replica
static_assert(kPartBytes < wire::kMaxBodyBytes - 1024);

}  // namespace

Registrar::Registrar(Post& post, const Name& name) : post_(post), name_(name) { begin_term(); }

void Registrar::begin_term() {
  TermState::operator=({});
  term_ = post_.term(name_);
  is_moving_ = true;
  if (post_.registrar(name_) == post_.self && may_keep_list(post_.self)) return take_over();
  if (has_list()) post_.send(post_.registrar(name_), name_, ListHeld{});
}

// The last registrar may have sent a later list to some successors, and told only some
// holders.
void Registrar::take_over() {
  leading_ = true;
  seat_changes_ = post_.layout.seat_changes();
  away_ = post_.layout.away();
  for (const StoreId store : post_.layout.within(name_, farthest_)) successors_.insert(store);
  update_successors();
  forget_lost_drops();
  if (term_ != Term{}) replicate();
  unsettle_all();
  unsettled_.insert(dropped_.begin(), dropped_.end());
  review_at_ = post_.now;
}

// Returns whether they have changed.
bool Registrar::update_successors() {
  auto [reach, stores] = post_.layout.holders(name_);
  stores.erase(post_.self);
  successors_.erase(post_.self);
  if (stores == successors_ && reach == reach_) return false;
  if (reach.position < reach_.position && is_unwritten()) unsettle_all();  // see Holding
  reach_ = reach;
  farthest_ = {std::max(farthest_.position, reach.position),
               std::max(farthest_.seats, reach.seats)};
  surplus_.merge(std::exchange(successors_, std::move(stores)));
  is_moving_ = true;
  return true;
}

void Registrar::receive(StoreId from, const ListHeld& /*held*/) {
  if (leading_) surplus_.insert(from);
}

// A store that kept an old list might serve it one day. It is cleared only once the successors have
// theirs, since some of them may have left in the meantime.
void Registrar::clear_surplus() {
  std::erase_if(surplus_,
                [&](StoreId each) { return !may_keep_list(each) || successors_.contains(each); });
  // New successors do not know the copies that a drop is freeing.
  is_moving_ &= !surplus_.empty() || phase_ == Phase::kDropping;
  if (surplus_.empty()) {
    farthest_ = reach_;
    return;
  }
  replica_ = post_.next_serial(name_);
  unsent_ = behind_ = surplus_;
  send_next_replica();
}

void Registrar::receive(StoreId from, const Join& join) {
  if (!leading_ || join.call == 0 || join.member >= join.members ||
      join.rank >= post_.layout.ranks())
    return;
  Call& call = calls_.try_emplace(join.call, Call{join.task, join.members, join.step, join.claim})
                   .first->second;
  if (join.members != call.size ||
      !call.members.try_emplace(join.member, Member{from, join.size, join.rank, join.excerpt})
           .second) {
    return;
  }
  call.present.insert(from);
  call.facts.pause_ns = std::max(call.facts.pause_ns, join.facts.pause_ns);
  if (call.outcome != Outcome::kNone) {
    post_.send(from, name_, Result{{join.call, call.step, call.outcome, 0, call.facts}});
  } else if (join.outcome != Outcome::kNone) {
    call.step = join.step;
    call.facts = join.facts;
    conclude(join.call, join.outcome);
  } else if (call.members.size() == call.size) {
    queue_.push_back(join.call);
    if (call.facts.pause_ns == 0) return;
    call.captured_at = post_.now;
    for (const StoreId store : call.present)
      post_.send(store, name_, Result{{join.call, call.step, Outcome::kCaptured}});
  }
}

void Registrar::receive(StoreId from, const Leave& leave) {
  depart(leave.call, from);
  if (!leading_) return;
  const bool is_dropping = dropping_ && dropping_->call == leave.call;
  if (is_dropping) dropping_->call = 0;
  if (drops_.erase(leave.call) != 0 || is_dropping) replicate();
}

// A member that goes ends the call, unless the list has been replaced by then.
void Registrar::depart(CallId id, StoreId store) {
  const auto found = calls_.find(id);
  if (found == calls_.end() || found->second.present.erase(store) == 0) return;
  const bool committed =
      id == serving_ && (phase_ == Phase::kCommitting || phase_ == Phase::kDropping);
  if (!committed) conclude(id, Outcome::kAbandoned);
  if (found->second.present.empty()) calls_.erase(found);
}

void Registrar::stop_serving() {
  const auto call = calls_.find(serving_);
  if (call != calls_.end() && ends_clearing(call->second.task)) cancel_bookings();
  serving_ = 0;
  phase_ = Phase::kIdle;
  // A copy that has just been loaded is of no use to others until it is settled.
  for (const auto& [holder, order] : std::exchange(awaited_, {})) {
    if (order.verb == Order::Verb::kSettle) unsettled_.insert(holder);
  }
  next_ = {};
  recording_.reset();
  loading_.clear();
}

void Registrar::conclude(CallId id, Outcome outcome) {
  if (id == serving_) stop_serving();
  if (id == ahead_of_repair_ && outcome == Outcome::kAbandoned) ahead_of_repair_ = 0;
  syncs_.erase(id);
  const auto found = calls_.find(id);
  if (found == calls_.end() || found->second.outcome != Outcome::kNone) return;
  Call& call = found->second;
  call.outcome = outcome;
  for (const StoreId store : call.present)
    post_.send(store, name_, Result{{id, call.step, outcome, 0, call.facts}});
}

void Registrar::receive(StoreId from, const Answer& answer) {
  if (answer.serial != round_) return;
  const auto given = awaited_.extract({from, answer.segment});
  if (!given) return;
  if (phase_ == Phase::kSaving && given.mapped().verb == Order::Verb::kCopy &&
      note_saved_copy(from, given.mapped(), answer)) {
    return;
  }
  if (is_clearing() && answer.outcome == Outcome::kNoMemory) return note_refused_move(from, answer);
  if (answer.outcome != Outcome::kDone) return note_failure(from, given.mapped(), answer);
  sure_.erase(given.key());
  if (answer.segment >= list_.segments.size()) return;
  const Order& order = given.mapped();
  const bool ends_witness =
      phase_ == Phase::kSaving && order.verb == Order::Verb::kDoubt && order.is_optional == 0;
  for (const Copy& copy : list_.segments[answer.segment].copies) {
    const Holder holder{copy.store, answer.segment};
    const auto other = awaited_.find(holder);
    if (other == awaited_.end() || copy.serial == 0) continue;
    if (ends_witness) other->second.is_optional = 1;
    if (ends_witness ? !post_.layout.is_prompt(copy.store) : can_restore_without(holder))
      awaited_.erase(other);
  }
}

void Registrar::machines_changed() {
  if (post_.term(name_) != term_) return begin_term();
  is_short_ = !leading_ && has_list() && !reach_.covers(post_.layout.holders(name_).reach);
  if (!leading_) return;
  std::vector<std::pair<CallId, StoreId>> gone;
  for (const auto& [id, call] : calls_) {
    for (const StoreId store : call.present) {
      if (post_.failed(store)) gone.emplace_back(id, store);
    }
  }
  for (const auto& [id, store] : gone) depart(id, store);
  std::erase_if(awaited_, [&](const auto& each) { return post_.failed(each.first.first); });
  std::erase_if(behind_, [&](StoreId each) { return post_.failed(each); });
  follow_absences();
  pass_over_silent_holders();
  forget_request_to_the_failed();
  const bool fewer_drops = forget_lost_drops();
  if (update_successors() || fewer_drops) replicate();
  send_next_replica();
  are_notices_due_ = true;
  review_at_ = post_.now;
  if (!is_fresh_from_disk_) announce(list_.surviving(post_));
}

void Registrar::give_up_list() {
  list_ = {};
  count_unwritten();
}

// Returns whether there were any.
bool Registrar::forget_lost_drops() {
  return std::erase_if(drops_, [&](const auto& drop) { return post_.failed(drop.second); }) != 0;
}

void Registrar::set_list(CopyList list) {
  dropped_.merge(holders());
  if (drops_.empty() || !list.blank()) dropped_.clear();
  list_ = std::move(list);
}

void Registrar::commit(CopyList list) {
  found_.clear();
  unsettle_all();
  unsettled_.merge(std::exchange(former_holders_, {}));
  set_list(std::move(list));
  replicate();
}

void Registrar::replicate() {
  count_unwritten();
  are_notices_due_ = true;
  replica_ = post_.next_serial(name_);
  behind_ = successors_;
  std::erase_if(known_, [&](StoreId each) { return !has_list() || !successors_.contains(each); });
  if (!has_list()) behind_.insert(surplus_.begin(), surplus_.end());
  std::erase_if(behind_, [&](StoreId each) { return !may_keep_list(each); });
  unsent_ = behind_;
  for (const StoreId store : known_) send_replica(store);
  send_next_replica();
}

// Lists spread from the head of the line, and are cleared from its far end, one store at a time. So
// whoever takes over knows of every list behind it, and replaces or clears that before it acts.
void Registrar::send_next_replica() {
  if (unsent_.empty()) return;
  const bool spreads = has_list() && successors_.contains(*unsent_.begin());
  std::vector<StoreId> line =
      post_.layout.within(name_, spreads ? reach_ : Reach{Line::kLast, kMostMachines});
  if (!spreads) std::ranges::reverse(line);
  for (const StoreId store : line) {
    if (unsent_.contains(store)) {
      send_replica(store);
      if (spreads) known_.insert(store);
    }
    if (behind_.contains(store)) return;
  }
  unsent_.clear();
}

void Registrar::send_replica(StoreId store) {
  unsent_.erase(store);
  if (!successors_.contains(store)) {
    post_.send(store, name_, Replica{replica_});
    return;
  }
  std::vector<std::byte> all(drops_.size() * sizeof(Drop) +
                             list_.segments.size() * sizeof(Segment));
  std::byte* place = all.data();
  for (const auto& [call, store] : drops_) place = wire::put(place, Drop{call, store});
  for (const Segment& segment : list_.segments) place = wire::put(place, segment);
  std::size_t first = 0;
  do {
    const Bytes part = Bytes(all).subspan(first, std::min(all.size() - first, kPartBytes));
    const Replica note{replica_,
                       list_.step,
                       (post_.now - list_.saved_at).count(),
                       list_.lost,
                       first,
                       static_cast<std::uint32_t>(drops_.size()),
                       static_cast<std::uint32_t>(list_.segments.size()),
                       list_.save,
                       written_,
                       list_.edition,
                       reach_,
                       farthest_,
                       post_.disk != nullptr && post_.disk->gave_up,
                       dropping_.has_value(),
                       dropping_.value_or(Drop{}),
                       tenure_};
    std::ranges::copy(part, post_.send(store, name_, note, part.size()));
    first += part.size();
  } while (first < all.size());
}

void Registrar::receive(StoreId from, const Replica& replica, Bytes part) {
  if (leading_) return;
  if (replica.first == 0) incoming_.clear();
  incoming_.insert(incoming_.end(), part.begin(), part.end());
  if (incoming_.size() != replica.drops * sizeof(Drop) + replica.segments * sizeof(Segment)) return;
  const std::vector<std::byte> all = std::exchange(incoming_, {});
  Bytes rest = all;
  const auto is_checkpoint_store = [&](const auto& each) { return post_.layout.has(each.store); };
  if (!is_checkpoint_store(replica.dropping)) return;
  std::map<CallId, StoreId> drops;
  for (std::uint32_t i = 0; i < replica.drops; ++i) {
    const Drop drop = wire::take<Drop>(rest).value();
    if (!is_checkpoint_store(drop)) return;
    drops.emplace(drop.call, drop.store);
  }
  std::vector<Segment> segments;
  while (const auto segment = wire::take<Segment>(rest)) {
    if (!std::ranges::all_of(segment->copies, is_checkpoint_store)) return;
    segments.push_back(*segment);
  }
  drops_ = std::move(drops);
  dropping_.reset();
  if (replica.is_dropping != 0 && post_.disk != nullptr) dropping_ = replica.dropping;
  set_list({std::move(segments), replica.step,
            post_.now - std::clamp<Time>(Time(replica.age), 0s, Time::max() / 2), replica.lost != 0,
            replica.save, replica.edition});
  written_ = replica.written;
  tenure_ = replica.tenure;
  reach_ = replica.reach;
  farthest_ = replica.farthest;
  is_moving_ = is_short_ = false;
  if (replica.gave_up != 0 && post_.disk != nullptr) post_.disk->gave_up = true;
  count_unwritten();
  announced_ = list_.lost ? 0 : 2;
  post_.send(from, name_, Replicated{replica.serial});
}

void Registrar::receive(StoreId from, const Replicated& replicated) {
  if (replicated.serial != replica_ || behind_.erase(from) == 0) return;
  surplus_.erase(from);
  send_next_replica();
}

bool Registrar::unneeded() const {
  return !has_list() && incoming_.empty() && calls_.empty() && phase_ == Phase::kIdle &&
         behind_.empty() && awaited_.empty() && unsettled_.empty() && !asked_ && surplus_.empty() &&
         told_.empty() && clearing_.members.empty();
}

bool Registrar::may_leave() const {
  return (list_.blank() && tenure_.blank()) ||
         (behind_.empty() && reach_.covers(post_.layout.holders(name_).reach));
}

void Registrar::announce(int copies) {
  if (list_.blank() || std::exchange(announced_, copies) == copies) return;
  post_.host.checkpoint_event({.name = std::string(name_.text()),
                               .step = list_.step,
                               .copies = copies,
                               .on_disk = on_disk()});
}

void Registrar::describe(Snapshot& snapshot) const {
  if (!leading_ || list_.blank()) return;
  CheckpointSnapshot& entry = snapshot.checkpoints.emplace_back(
      CheckpointSnapshot{std::string(name_.text()), list_.step, list_.surviving(post_),
                         post_.now - list_.saved_at, list_.segments.size()});
  entry.on_disk = on_disk();
  entry.bytes = list_.bytes();
  const bool is_written = entry.on_disk == OnDisk::kYes;
  entry.disk_step = is_written ? list_.step : last_written_.step;
  entry.disk_age = is_written ? entry.age : post_.now - last_written_.saved_at;
}

}  // namespace tidelock::protocol::checkpoint
