#include "protocol/checkpoint/store.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// Calls `action` with the note and what follows it, if the note is a `Note`.
template <wire::Plain Note, class Action>
void on(const Envelope& envelope, Bytes body, Action action) {
  if (envelope.topic != Note::kTopic) return;
  if (const auto note = wire::take<Note>(body)) action(*note, body);
}

// The others are between holders, or carry a serial by which the cataloguer orders them.
bool ends_with_term(Topic topic) {
  using enum Topic;
  constexpr std::array kLasting{kPull,  kCredit,   kPiece,        kLast,      kPart,
                                kReply, kOutdated, kImageRequest, kImageReply};
  return std::ranges::count(kLasting, topic) == 0;
}

}  // namespace

void CheckpointStore::begin_call(Rank rank, const wire::CheckpointCall& call, Window window) {
  if (expelled()) return;
  has_saved_or_restored_ |= call.task == Task::kSave || call.task == Task::kRestore;
  const std::int64_t size = window.size;
  if (calls_.begin(rank, call, std::move(window))) copies_.capture(call, size);
  copies_.end_turn();
}

bool CheckpointStore::make_room(const wire::CheckpointCall& turn, const Window& window) {
  return expelled() || copies_.make_room(turn, window);
}

void CheckpointStore::end_call(CallId id) {
  calls_.end(id);
  copies_.end_turn();
}

void CheckpointStore::rank_ended() {
  calls_.end_all();
  copies_.rank_ended();
}

void CheckpointStore::receive(StoreId from, Bytes body) {
  const auto envelope = wire::take<Envelope>(body);
  if (!envelope || !post_.layout.has(from) || post_.failed(from)) return;
  post_.layout.set_seat_changes(envelope->seat_changes);
  const bool is_sound = envelope->seat_changes <= post_.layout.seat_changes();
  if (is_sound) post_.layout.hear_term(envelope->name, envelope->term);
  spread_news();
  if (expelled() || !is_sound) return;
  const bool is_for_old_seat = envelope->topic == Topic::kReplica &&
                               post_.layout.was_aside_since(post_.self, envelope->seat_changes);
  const bool is_current = envelope->term == post_.term(envelope->name) && !is_for_old_seat;
  if (is_current || !ends_with_term(envelope->topic)) {
    dispatch(from, *envelope, body);
    let_repairs_go();
  } else {
    post_.send(from, envelope->name, Outdated{});
  }
}

void CheckpointStore::dispatch(StoreId from, const Envelope& envelope, Bytes body) {
  const Name& name = envelope.name;
  const auto to_copies = [&](const auto& note, Bytes) { copies_.receive(from, name, note); };
  on<Order>(envelope, body, [&](const Order& order, Bytes tail) {
    if (order.verb == Order::Verb::kReport) notices_.report(from, name);
    copies_.receive(from, name, order, tail);
  });
  on<Notice>(envelope, body,
             [&](const Notice& notice, Bytes) { notices_.receive(from, name, notice); });
  on<Pull>(envelope, body, to_copies);
  on<Credit>(envelope, body, to_copies);
  on<Written>(envelope, body, to_copies);
  on<Book>(envelope, body, to_copies);
  on<Cleared>(envelope, body, to_copies);
  on<Last>(envelope, body, to_copies);
  on<Piece>(envelope, body,
            [&](const Piece& piece, Bytes packed) { copies_.receive(from, name, piece, packed); });
  on<Result>(envelope, body, to_copies);
  on<Result>(envelope, body, [&](const Result& result, Bytes) { calls_.receive(result); });

  const auto to_cataloguer = [&](const auto& note, const auto&... sender) {
    if (post_.disk != nullptr && post_.cataloguer(note.term) == post_.self &&
        !post_.layout.is_vacant_in_line({}, note.term)) {
      cataloguer(note.term).receive(sender..., name, note);
    }
  };
  on<Request>(envelope, body, [&](const Request& request, Bytes) { to_cataloguer(request); });
  on<Part>(envelope, body, [&](const Part& part, Bytes) { to_cataloguer(part); });
  on<ImageRequest>(envelope, body,
                   [&](const ImageRequest& request, Bytes) { to_cataloguer(request, from); });
  on<ImageReply>(envelope, body, [&](const ImageReply& reply, Bytes) { clerk_.receive(reply); });

  const auto to_registrar = [&](const auto&... arguments) {
    const auto registrar = registrars_.try_emplace(name, post_, name).first;
    registrar->second.receive(from, arguments...);
    post_.layout.has_news() ? spread_news() : advance(registrar);
  };
  const auto without_tail = [&](const auto& note, Bytes) { to_registrar(note); };
  on<Join>(envelope, body, without_tail);
  on<Due>(envelope, body, without_tail);
  on<Holding>(envelope, body, without_tail);
  on<ListHeld>(envelope, body, without_tail);
  on<NoticeHeld>(envelope, body, without_tail);
  on<Replica>(envelope, body, to_registrar);
  if (!registrars_.contains(name)) return;
  on<Booked>(envelope, body, without_tail);
  on<Leave>(envelope, body, without_tail);
  on<Answer>(envelope, body, without_tail);
  on<Noticed>(envelope, body, without_tail);
  on<Queued>(envelope, body, without_tail);
  on<Replicated>(envelope, body, without_tail);
  on<Reply>(envelope, body, to_registrar);
}

// Whoever names a term has heard that the earlier cataloguers have failed.
Cataloguer& CheckpointStore::cataloguer(std::uint32_t term) {
  if (!cataloguer_) cataloguer_ = std::make_unique<Cataloguer>(post_, term);
  return *cataloguer_;
}

void CheckpointStore::machine_changed(MachineId machine, MachineState state, Readiness readiness) {
  post_.layout.set_state(machine, state);
  post_.layout.set_readiness(machine, readiness);
}

bool CheckpointStore::is_drained() const {
  const auto may_leave = [](const auto& each) { return each.second.may_leave(); };
  return post_.layout.is_draining(post_.self) && !copies_.holds_any() &&
         std::ranges::all_of(registrars_, may_leave);
}

void CheckpointStore::spread_news() {
  if (!post_.layout.take_news() || expelled()) return;
  const std::uint32_t followed = std::exchange(seat_changes_, post_.layout.seat_changes());
  const bool was_aside =
      followed != seat_changes_ && post_.layout.was_aside_since(post_.self, followed);
  if (was_aside) leave_seat();
  clerk_.machines_changed(was_aside);
  calls_.machines_changed();
  copies_.machines_changed();
  notices_.machines_changed();
  take_folder_if_due();  // the last one may have been expelled, and still be writing
  for (auto& [name, registrar] : registrars_) registrar.machines_changed();
  fellows_.clear();
  review_names();
  tick();
}

void CheckpointStore::take_folder_if_due() {
  const std::uint32_t term = post_.cataloguer_term();
  if (post_.disk != nullptr && post_.cataloguer(term) == post_.self &&
      !post_.layout.is_aside(post_.self) && !expelled()) {
    cataloguer(term);
  }
}

// The others have gone on as if this machine's lists were lost.
void CheckpointStore::leave_seat() {
  for (auto& [name, registrar] : registrars_) registrar.give_up_list();
  registrars_.clear();
  for (std::set<Name>* names : {&due_, &held_back_, &post_.repairing, &moving_}) names->clear();
  if (cataloguer_) former_cataloguers_.emplace_back(std::move(cataloguer_))->resign();
}

void CheckpointStore::review_names() {
  for (const auto& [name, registrar] : registrars_) due_.insert(due_.end(), name);
}

void CheckpointStore::tick() {
  const std::set<Name> due = std::exchange(due_, {});
  if (expelled()) return;
  copies_.drop_stale_bookings();
  if (cataloguer_) cataloguer_->tick();
  for (const Name& name : due) advance(registrars_.find(name));
  let_repairs_go();
}

void CheckpointStore::let_repairs_go() {
  while (!held_back_.empty() && post_.may_repair_more() && !expelled()) {
    const auto next = held_back_.upper_bound(last_let_go_);
    last_let_go_ = next == held_back_.end() ? *held_back_.begin() : *next;
    advance(registrars_.find(last_let_go_));
  }
}

void CheckpointStore::advance(Registrars::iterator place) {
  Registrar& registrar = place->second;
  registrar.advance();
  const bool is_needed = !registrar.unneeded();
  const auto note = [&](std::set<Name>& names, bool is_among) {
    is_among&& is_needed ? void(names.insert(place->first)) : void(names.erase(place->first));
  };
  note(post_.repairing, registrar.is_repairing());
  note(due_, registrar.wants_tick());
  note(held_back_, registrar.is_held_back());
  note(moving_, registrar.is_moving_list());
  fellows_.follow(place->first, registrar.reach_of_list());
  if (!is_needed) registrars_.erase(place);
}

void CheckpointStore::work(Effort allowance) {
  if (!expelled()) copies_.work(allowance);
}

void CheckpointStore::describe(Snapshot& snapshot) const {
  for (const auto& [name, registrar] : registrars_) registrar.describe(snapshot);
}

}  // namespace tidelock::protocol::checkpoint
