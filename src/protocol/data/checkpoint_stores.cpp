#include "protocol/data/checkpoint_stores.hpp"

#include <system_error>

#include "base/attempt_id.hpp"
#include "protocol/checkpoint/arrays.hpp"
#include "protocol/checkpoint/block_pool.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/member_saves.hpp"
#include "protocol/checkpoint/pacer.hpp"
#include "protocol/checkpoint/store.hpp"

namespace tidelock::protocol {

using checkpoint::CheckpointStore;
using checkpoint::Outcome;
using checkpoint::Readiness;
using checkpoint::Task;

// About four slices long, so that saves take a small share of threads that are all busy.
constexpr Time kSlicePatience = 2ms;
constexpr Time kTickPoolEvery = 200ms;

struct CheckpointStores::Local final : checkpoint::Host {
  Local(CheckpointStores& stores, SlotId its_slot)
      : all(stores),
        slot(its_slot),
        store({stores.context_.self, slot}, stores.context_.directory, *this, now) {}

  // The header of a record between stores names their slots.
  std::byte* send(Place to, std::size_t bytes) override {
    const wire::Header header{static_cast<std::uint32_t>(bytes), wire::Kind::kCheckpointStore,
                              number_of(slot), number_of(to.slot)};
    if (to.machine == all.context_.self) return all.mail(*turn, header);
    all.bytes_moved_.fetch_add(bytes, std::memory_order_relaxed);
    return all.links_.append(*turn, {to.machine, all.links_.index_of(slot)}, header);
  }
  void tell(Rank rank, const wire::CheckpointResult& result) override {
    is_saving_behind = result.outcome == Outcome::kCaptured;
    if (result.has_written != 0) set_filled(true);
    all.router_.tell(*turn, rank, result);
  }
  checkpoint::Block allocate(std::size_t bytes) override { return all.pool_->take(bytes); }
  std::size_t free_spare() override { return all.pool_->free_spare(); }
  void note_background_save() override { all.pool_->note_background_save(); }
  std::shared_ptr<checkpoint::BlockPool> pool() override { return all.pool_; }
  checkpoint::Room& room() override { return *all.room_; }
  checkpoint::SendQueue& send_queue() override { return *all.send_queue_; }
  std::uint64_t question_membership() override {
    const std::uint64_t question = ++all.last_question_;
    if (!is_settled(question)) all.control_.membership_questioned();
    return question;
  }
  bool is_settled(std::uint64_t question) override {
    return question <= all.settled_question_.load();
  }
  bool has_failed(Rank rank) override {
    const Directory& directory = all.context_.directory;
    return all.ends_.is_rank(rank) &&
           (all.ends_.is_fenced(rank) || directory.world(directory.world_of(rank)).has_ended);
  }
  bool is_retired(const wire::CheckpointName& name) override {
    return all.members() != nullptr && all.members()->is_retired(name);
  }
  void save_ended(const checkpoint::EndedSave& save) override { all.save_ended(save); }
  Time shared_time() override { return all.context_.lease_clock.read(turn->now); }
  void checkpoint_event(const CheckpointEvent& event) override {
    all.control_.checkpoint_event(event);
  }
  void set_filled(bool is_now) {
    if (std::exchange(is_filled, is_now) != is_now) all.room_->idle_slots += is_now ? -1 : 1;
  }
  checkpoint::Disk* disk() override { return all.host_.disk(); }
  void run_in_store(std::function<void()> action) override {
    all.chores_.add([this, action = std::move(action)](Turn& later) {
      all.with_store(later, slot, [&](CheckpointStore&) { action(); });
    });
  }

  CheckpointStores& all;
  const SlotId slot;

  Mutex mutex;
  Turn* turn = nullptr;
  Time now{};
  CheckpointStore store;
  std::optional<Rank> caller;  // the last
  std::size_t machines = 0;    // that the store has been told of
  std::size_t changes = 0;     // likewise
  bool slice_queued = false;
  bool is_saving_behind = false;  // the caller, which computes meanwhile
  bool is_filled =
      false;  // the caller has offered, saved or restored, so its state takes its memory
  std::atomic<bool> wants_tick = false;
  std::atomic<bool> is_drained = false;
  std::atomic<std::size_t> followed = 0;  // the changes after which its lists have come to rest

  cluster::Fellows fellows;  // it changes only under the mutex of all stores too

  // From the checkpoint stores of this machine. A turn's own queue would lose their order between
  // threads.
  Mutex mail_mutex;
  Buffer mail;
};

CheckpointStores::CheckpointStores(DataPath& data, Host& host, Control& control)
    : context_(data.context()),
      ends_(data.ends()),
      chores_(data.chores()),
      links_(data.links()),
      ranks_(data.ranks()),
      router_(data.router()),
      host_(host),
      control_(control),
      pool_(std::make_shared<checkpoint::BlockPool>(std::bind_front(&Host::allocate, &host),
                                                    std::bind_front(&Host::has_room_for, &host))),
      room_(std::make_unique<checkpoint::Room>(
          std::bind_front(&CheckpointStores::has_room_for, this),
          [this] { return static_cast<std::int64_t>(pool_->used_bytes()); })),
      send_queue_(std::make_unique<checkpoint::SendQueue>()),
      pacer_(std::make_unique<checkpoint::Pacer>(
          context_.directory.start().checkpoint_every, context_.clock.now().running,
          std::bind_front(&CheckpointStores::has_room_for, this))),
      machines_(context_.directory.machines()),
      by_slot_(checkpoint::stores_on(context_.directory.machine(context_.self))) {
  room_->idle_slots = room_->slots = context_.directory.machine(context_.self).planned_slots();
  room_->has_room_with_ranks = std::bind_front(&Host::machine_has_room_for, &host);
  const auto take = [this](Turn& turn, const data::SharedLink& link, const wire::Record& record) {
    if (record.header.destination >= by_slot_.size()) return;
    bytes_moved_.fetch_add(record.body.size(), std::memory_order_relaxed);
    with_store(turn, SlotId{record.header.destination}, [&](CheckpointStore& store) {
      store.receive({link.id.peer, SlotId{record.header.source}}, record.body);
    });
  };
  data.handlers().for_engine.add(wire::Kind::kCheckpointStore, take);
}

CheckpointStores::~CheckpointStores() = default;

bool CheckpointStores::has_room_for(std::size_t bytes) {
  return host_.has_room_for(bytes - std::min(bytes, pool_->spare_bytes()));
}

CheckpointStores::Local& CheckpointStores::store_of(SlotId slot) {
  if (Local* known = find(slot)) return *known;
  const std::lock_guard lock(mutex_);
  std::atomic<Local*>& place = by_slot_[number_of(slot)];
  if (place.load() == nullptr)
    place = stores_.emplace_back(std::make_unique<Local>(*this, slot)).get();
  return *place.load();
}

void CheckpointStores::bring_up_to_date(Local& held) {
  if (held.machines == context_.directory.machines() && held.changes == changes_.load()) return;
  held.turn->stop_writing();
  std::vector<std::tuple<MachineId, MachineState, Readiness>> changed;
  std::vector<MachineId> written_off;
  const auto note = [&](MachineId machine) {
    if (written_off_.contains(machine)) written_off.push_back(machine);
    MachineState state = context_.state(machine);
    if (hides_crashes_ && state == MachineState::kCrashed) state = MachineState::kUnreachable;
    changed.emplace_back(machine, state,
                         !context_.directory.has_joined(machine) ? Readiness::kJoining
                         : draining_.contains(machine)           ? Readiness::kDraining
                         : slow_.contains(machine)               ? Readiness::kSlow
                                                                 : Readiness::kReady);
  };
  std::unique_lock lock(mutex_);
  for (const auto& [machine, change] : last_change_) {
    if (change > held.changes && machine < held.machines) note(machine);
  }
  while (held.machines < context_.directory.machines())
    note(static_cast<MachineId>(held.machines++));
  held.changes = changes_;
  const std::uint32_t established = established_;
  const std::uint32_t seat_changes = seat_changes_;
  const std::uint32_t written_off_changes = written_off_changes_;
  const StuckPairs stuck_pairs = stuck_pairs_;
  lock.unlock();
  for (const auto& [machine, state, readiness] : changed)
    held.store.machine_changed(machine, state, readiness);
  for (const MachineId machine : written_off) held.store.write_off(machine);
  held.store.set_seat_changes(seat_changes);
  held.store.write_off_seat_changes(written_off_changes);
  held.store.set_established(established);
  held.store.set_stuck_pairs(stuck_pairs);
  held.store.spread_news();
}

void CheckpointStores::with_store(Turn& turn, SlotId slot, const Action& action) {
  ranks_.leave(turn);
  Local& held = store_of(slot);
  const std::lock_guard lock(held.mutex);
  turn.now = context_.clock.now();
  held.turn = &turn;
  held.now = std::max(held.now, turn.now.running);
  bring_up_to_date(held);
  const bool was_saving_behind = held.is_saving_behind;
  action(held.store);
  if (was_saving_behind)
    pacer_->note_work(held.caller.value(), context_.clock.now().running - turn.now.running);
  if (!have_been_used_ && held.store.is_in_use()) have_been_used_ = true;
  held.is_drained.store(held.store.is_drained(), std::memory_order_relaxed);
  if (held.fellows != held.store.fellows()) {
    turn.stop_writing();
    const std::lock_guard lock_of_all(mutex_);
    held.fellows = held.store.fellows();
  }
  held.followed = held.store.is_moving_lists() ? 0 : held.changes;
  turn.stop_writing();
  held.wants_tick.store(held.store.wants_tick(), std::memory_order_relaxed);
  if (!held.store.busy() || std::exchange(held.slice_queued, true)) return;
  const auto slice = [this, &held](Turn& later) {
    with_store(later, held.slot, [&](CheckpointStore& store) {
      held.slice_queued = false;
      store.work();
    });
  };
  chores_.add(slice, kSlicePatience);
}

std::byte* CheckpointStores::mail(Turn& turn, const wire::Header& header) {
  turn.stop_writing();
  Local& held = store_of(SlotId{header.destination});
  turn.start_writing(held.mail_mutex);
  if (held.mail.empty()) {
    chores_.add([this, &held](Turn& later) {
      with_store(later, held.slot, [&](CheckpointStore& store) {
        later.start_writing(held.mail_mutex);
        const Buffer records = std::exchange(held.mail, {});
        later.stop_writing();
        bring_up_to_date(held);  // with any machine that they name
        for (Bytes rest = records.view(); const auto record = wire::take_record(rest);) {
          store.receive({context_.self, SlotId{record.header.source}}, record.body);
        }
      });
    });
  }
  return wire::start_record(held.mail.extend(wire::record_bytes(header.body_bytes)), header);
}

bool CheckpointStores::call(Turn& turn, const wire::Record& record) {
  const Rank rank = record.header.source;
  const SlotId slot = context_.directory.slot_of(rank);
  if (record.header.kind == wire::Kind::kCheckpointEnd) {
    const auto end = record.as<wire::CheckpointEnd>();
    if (!end) return false;
    with_store(turn, slot, [&](CheckpointStore& store) { store.end_call(end->call); });
    if (end->ends_turn != 0) pacer_->release(rank);
    if (end->wants_done != 0) router_.tell(turn, rank, wire::Done{});
    return true;
  }
  auto asked = record.as<wire::CheckpointCall>();
  if (!asked || !asked->is_sound()) return false;
  if (members() != nullptr && asked->claim.is_of_all_members == 0) {
    const WorldEntry& world = context_.directory.world(context_.directory.world_of(rank));
    asked->name = members()->in_job(AttemptId::of(world).member, asked->name);
  }
  if (asked->task >= Task::kEnlist) {
    pace(turn, rank, *asked);
    return true;
  }
  if (asked->task == Task::kSave)
    pacer_->save_began(rank, asked->name, asked->in_background == 0, context_.clock.now().running);
  checkpoint::Window window;
  if (asked->has_window() && asked->window == 0) {
    window = open_arrays(rank, *asked);
  } else if (asked->has_window()) {
    ranks_.with_server(turn, rank, [&](Server& server) {
      std::tie(window.memory, window.size) = server.share_memory(rank, asked->window);
    });
    if (!window.memory) return false;
  }
  with_store(turn, slot, [&](CheckpointStore& store) {
    find(slot)->caller = rank;
    if (asked->task == Task::kSave) find(slot)->set_filled(true);
    store.begin_call(rank, *asked, std::move(window));
  });
  return true;
}

void CheckpointStores::pace(Turn& turn, Rank rank, const wire::CheckpointCall& call) {
  if (call.task == Task::kEnlist) return pacer_->enlist(rank, call.name);
  wire::CheckpointResult result{.call = call.call, .outcome = Outcome::kDone};
  // Then its store makes room, and other saves' bookings here must not hold it up.
  const bool may_wait = call.arrays.count != 0 && room_->is_large(call.offer.bytes);
  const Time now = context_.clock.now().running;
  if (call.task == Task::kAskCourse || call.task == Task::kAskCourseBetweenTasks) {
    result.course = pacer_->course(rank, now, call.task == Task::kAskCourseBetweenTasks);
  } else if (call.task == Task::kAdvise) {
    Local& held = store_of(context_.directory.slot_of(rank));
    with_store(turn, held.slot, [&](CheckpointStore&) {
      held.caller = rank;
      held.set_filled(true);
    });
    const auto interval = pacer_->advise(rank, call.offer, now, call.name);
    result.interval_ns = interval ? interval->count() : -1;
    result.course = pacer_->course(rank, now);
  } else if (!pacer_->reserve(rank, call.window, call.step, call.offer, now,
                              !may_wait && room_->has_rival(call.name))) {
    result.outcome = Outcome::kRefused;
  } else {
    wire::CheckpointCall trial = call;  // the save will find what is wrong with its arrays
    const checkpoint::Window window = may_wait ? open_arrays(rank, trial) : checkpoint::Window{};
    with_store(turn, context_.directory.slot_of(rank), [&](CheckpointStore& store) {
      if (!store.make_room(call, window)) result.outcome = Outcome::kNoMemory;
    });
  }
  router_.tell(turn, rank, result);
}

// Vetoes the call if it fails.
checkpoint::Window CheckpointStores::open_arrays(Rank rank, wire::CheckpointCall& call) {
  checkpoint::Window window;
  Outcome failure = Outcome::kFault;
  try {
    const auto open = [&](wire::Backing backing) {
      return host_.open_memory(rank, {.backing = backing, .mark = call.arrays.mark});
    };
    window = checkpoint::open_arrays(open, call.arrays);
  } catch (const std::system_error&) {
    failure = Outcome::kDenied;
  } catch (const std::bad_alloc&) {
    failure = Outcome::kNoMemory;
  }
  if (!window.memory) call.veto = failure;
  return window;
}

void CheckpointStores::save_ended(const checkpoint::EndedSave& save) {
  const Outcome outcome = save.result.outcome;
  const wire::CheckpointFacts& facts = save.result.facts;
  const bool lacked_memory = outcome == Outcome::kNoMemory && save.was_offered;
  const bool gives_way = lacked_memory && facts.was_crowded != 0;
  const bool has_failed = lacked_memory && !gives_way;
  const Time now = context_.clock.now().running;
  pacer_->save_ended(save.rank, outcome == Outcome::kDone || outcome == Outcome::kDiscarded,
                     save.name, now, save.duration, gives_way);
  if (gives_way) pacer_->give_way(save.rank, save.result.call, save.duration, now);
  if (!save.is_first_member || (outcome != Outcome::kDone && !has_failed)) return;
  control_.checkpoint_event(
      {.name = std::string(save.name.text()),
       .step = save.result.step,
       .save = SaveReport{.rank = save.rank,
                          .bytes = facts.bytes,
                          .pause = facts.pause_ns != 0 && Time(facts.pause_ns) != Time::max()
                                       ? Time(facts.pause_ns)
                                       : save.duration,
                          .duration = save.duration,
                          .is_progress = facts.is_progress != 0,
                          .lacked_memory = has_failed}});
}

void CheckpointStores::end_calls(Turn& turn, Rank rank) {
  if (Local* held = find(context_.directory.slot_of(rank))) {
    with_store(turn, held->slot, [&](CheckpointStore& store) {
      if (held->caller != rank) return;
      store.rank_ended();
      held->is_saving_behind = false;
      held->set_filled(false);
    });
  }
}

void CheckpointStores::ask_cataloguer(const wire::CheckpointName& name,
                                      const checkpoint::ImageRequest& request,
                                      checkpoint::ImageClerk::Then then) {
  chores_.add([=, this, then = std::move(then)](Turn& turn) {
    with_store(turn, SlotId{0},
               [&](CheckpointStore& store) { store.ask_cataloguer(name, request, then); });
  });
}

void CheckpointStores::count_machines() {
  const Directory& directory = context_.directory;
  std::size_t live = 0;
  std::size_t lost = 0;
  for (MachineId machine = 0; machine < directory.machines(); ++machine) {
    if (!directory.has_joined(machine) || directory.has_retired(machine)) continue;
    ++(is_final(context_.state(machine)) ? lost : live);
  }
  pacer_->count_machines(live, lost, context_.clock.now().running);
}

void CheckpointStores::machine_changed(MachineId machine) {
  {
    const std::lock_guard lock(mutex_);
    last_change_[machine] = ++changes_;
  }
  for (std::uint32_t i = 0; i < by_slot_.size(); ++i) {
    // One that has never been needed may now be the cataloguer.
    if (find(SlotId{i}) == nullptr && host_.disk() == nullptr) continue;
    chores_.add([this, i](Turn& turn) { with_store(turn, SlotId{i}, [](CheckpointStore&) {}); });
  }
}

void CheckpointStores::mark(std::set<MachineId>& marked, MachineId machine, bool is_marked) {
  {
    const std::lock_guard lock(mutex_);
    if (is_marked ? !marked.insert(machine).second : marked.erase(machine) == 0) return;
  }
  machine_changed(machine);
}

void CheckpointStores::hide_crashes_ahead_of(std::uint32_t seat_changes) {
  const std::lock_guard lock(mutex_);
  hides_crashes_ |= seat_changes > seat_changes_;
}

void CheckpointStores::reveal_crashes() {
  {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(hides_crashes_, false)) return;
  }
  for (MachineId machine = 0; machine < context_.directory.machines(); ++machine) {
    if (context_.state(machine) == MachineState::kCrashed) machine_changed(machine);
  }
}

void CheckpointStores::write_off_failures(std::uint32_t seat_changes) {
  set(written_off_changes_, seat_changes);
  for (MachineId machine = 0; machine < context_.directory.machines(); ++machine) {
    if (is_final(context_.state(machine))) mark(written_off_, machine, true);
  }
}

checkpoint::MemberSaves* CheckpointStores::members() const {
  return host_.disk() != nullptr ? host_.disk()->members : nullptr;
}

void CheckpointStores::review_names() {
  for (Local* held : by_slot_) {
    if (held != nullptr) held->run_in_store([held] { held->store.review_names(); });
  }
}

void CheckpointStores::when_lists_rest(std::function<void()> action) {
  awaiting_lists_ = std::move(action);
  check_lists();
}

bool CheckpointStores::are_lists_at_rest() {
  return std::ranges::all_of(
      by_slot_, [&](const Local* held) { return held == nullptr || held->followed == changes_; });
}

cluster::Fellows CheckpointStores::fellows() {
  cluster::Fellows all;
  const std::lock_guard lock(mutex_);
  for (const auto& held : stores_) all.merge(held->fellows);
  return all;
}

void CheckpointStores::check_lists() {
  if (awaiting_lists_ && are_lists_at_rest()) std::exchange(awaiting_lists_, {})();
}

bool CheckpointStores::is_drained() {
  const std::lock_guard lock(mutex_);
  return draining_.contains(context_.self) &&
         std::ranges::all_of(stores_, [](const auto& held) { return held->is_drained.load(); });
}

void CheckpointStores::tick() {
  if (!std::exchange(has_ticked_, true) && members() != nullptr && members()->has_earlier_saves) {
    for (std::uint32_t i = 0; i < by_slot_.size(); ++i) {
      chores_.add([this, i](Turn& turn) {
        with_store(turn, SlotId{i}, &CheckpointStore::take_folder_if_due);
      });
    }
  }
  if (const std::size_t known = context_.directory.machines();
      std::exchange(machines_, known) != known) {
    machine_changed(static_cast<MachineId>(known - 1));
  }
  if (const std::size_t changes = changes_; std::exchange(counted_changes_, changes) != changes)
    count_machines();
  check_lists();
  tick_pool();
  for (Local* held : by_slot_) {
    if (held == nullptr || !held->wants_tick.exchange(false)) continue;
    chores_.add([this, held](Turn& turn) { with_store(turn, held->slot, &CheckpointStore::tick); });
  }
}

void CheckpointStores::tick_pool() {
  const Time now = context_.clock.now().running;
  const std::size_t spare = pool_->spare_bytes();
  if (spare == 0) return pool_->tick(now, false);
  if (now < pool_tick_at_) return;
  pool_tick_at_ = now + kTickPoolEvery;
  chores_.add([=, this](Turn&) {
    pool_->tick(now, !host_.has_room_for(room_->needed_beside(static_cast<std::int64_t>(spare))));
  });
}

void CheckpointStores::settle_questions(std::uint64_t through) {
  if (through == settled_question_.load()) return;
  settled_question_ = through;
  tick();
}

void CheckpointStores::for_each_holding(bool with_lists, const checkpoint::VisitHolding& visit) {
  for (Local* held : by_slot_) {
    if (held == nullptr) continue;
    const std::lock_guard lock(held->mutex);
    held->store.for_each_holding(with_lists, visit);
  }
}

void CheckpointStores::describe(Turn& turn, Snapshot& snapshot) {
  for (const Local* held : by_slot_) {
    if (held == nullptr) continue;
    with_store(turn, held->slot, [&](const CheckpointStore& store) { store.describe(snapshot); });
  }
}

}  // namespace tidelock::protocol
