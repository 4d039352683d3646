#include "protocol/data/checkpoint_stores.hpp"

#include "protocol/checkpoint/store.hpp"

namespace tidelock::protocol {

using checkpoint::CheckpointStore;

// About four slices long, so that saves take a small share of threads that are all busy.
constexpr Time kSlicePatience = 2ms;

struct CheckpointStores::Local final : checkpoint::Host {
  Local(CheckpointStores& stores, Rank rank)
      : all(stores), owner(rank), store(rank, *stores.layout_, *this, now) {}

  std::byte* send(const wire::Header& header) override { return all.router_.send(*turn, header); }
  checkpoint::Block allocate(std::size_t bytes) override { return all.host_.allocate(bytes); }
  std::uint64_t question_membership() override {
    const std::uint64_t question = ++all.last_question_;
    if (!is_settled(question)) all.control_.membership_questioned();
    return question;
  }
  bool is_settled(std::uint64_t question) override {
    return question <= all.settled_question_.load();
  }
  bool has_failed(Rank rank) override { return all.ends_.is_fenced(rank); }
  void checkpoint_event(const CheckpointEvent& event) override {
    all.control_.checkpoint_event(event);
  }
  checkpoint::Disk* disk() override { return all.host_.disk(); }
  void run_in_store(std::function<void()> action) override {
    all.chores_.add([this, action = std::move(action)](Turn& later) {
      all.with_store(later, owner, [&](CheckpointStore&) { action(); });
    });
  }

  CheckpointStores& all;
  const Rank owner;

  Mutex mutex;
  Turn* turn = nullptr;
  Time now{};
  CheckpointStore store;
  bool introduced = false;  // to the machines that were not live when it was made
  bool slice_queued = false;
  std::atomic<bool> wants_tick = false;

  // From the checkpoint stores of this machine. A turn's own queue would lose their order between
  // threads.
  Mutex mail_mutex;
  Buffer mail;
};

CheckpointStores::CheckpointStores(DataPath& data, Host& host, Control& control)
    : context_(data.context()),
      ends_(data.ends()),
      chores_(data.chores()),
      ranks_(data.ranks()),
      router_(data.router()),
      host_(host),
      control_(control) {
  constexpr wire::Kind kKind = wire::Kind::kCheckpointStore;
  data.handlers().for_rank.add(kKind, [this](Turn& turn, const wire::Record& record) {
    with_store(turn, record.header.destination,
               [&](CheckpointStore& store) { store.receive(record); });
  });
  data.handlers().mail.add(kKind, std::bind_front(&CheckpointStores::mail, this));
}

CheckpointStores::~CheckpointStores() = default;

CheckpointStores::Local* CheckpointStores::find(const data::LocalRank& owner) {
  return owner.index < by_index_.size() ? by_index_[owner.index].load() : nullptr;
}

CheckpointStores::Local& CheckpointStores::store_of(Rank rank) {
  const data::LocalRank& owner = ranks_.at(rank);
  if (Local* known = find(owner)) return *known;
  const std::lock_guard lock(mutex_);
  if (!layout_) layout_ = std::make_unique<checkpoint::Layout>(context_.directory.start());
  by_index_.grow_to(owner.index + 1);
  std::atomic<Local*>& place = by_index_[owner.index];
  if (place.load() == nullptr)
    place = stores_.emplace_back(std::make_unique<Local>(*this, rank)).get();
  return *place.load();
}

void CheckpointStores::with_store(Turn& turn, Rank rank,
                                  const std::function<void(CheckpointStore&)>& action) {
  ranks_.leave(turn);
  Local& held = store_of(rank);
  const std::lock_guard lock(held.mutex);
  turn.now = context_.clock.now();
  held.turn = &turn;
  held.now = std::max(held.now, turn.now.running);
  if (!std::exchange(held.introduced, true)) {
    for (MachineId machine = 0; machine < context_.directory.machines(); ++machine) {
      held.store.machine_changed(machine, context_.state(machine));
    }
  }
  action(held.store);
  turn.stop_writing();
  held.wants_tick.store(held.store.wants_tick(), std::memory_order_relaxed);
  if (!held.store.busy() || std::exchange(held.slice_queued, true)) return;
  const auto slice = [this, rank, &held](Turn& later) {
    with_store(later, rank, [&](CheckpointStore& store) {
      held.slice_queued = false;
      store.work();
    });
  };
  chores_.add(slice, kSlicePatience);
}

std::byte* CheckpointStores::mail(Turn& turn, const wire::Header& header) {
  const Rank rank = header.destination;
  turn.stop_writing();
  Local& held = store_of(rank);
  turn.start_writing(held.mail_mutex);
  if (held.mail.empty()) {
    chores_.add([this, rank, &held](Turn& later) {
      with_store(later, rank, [&](CheckpointStore& store) {
        later.start_writing(held.mail_mutex);
        const Buffer records = std::exchange(held.mail, {});
        later.stop_writing();
        for (Bytes rest = records.view(); const auto record = wire::take_record(rest);) {
          store.receive(record);
        }
      });
    });
  }
  return wire::start_record(held.mail.extend(wire::record_bytes(header.body_bytes)), header);
}

bool CheckpointStores::call(Turn& turn, const wire::Record& record) {
  const Rank rank = record.header.source;
  if (record.header.kind == wire::Kind::kCheckpointEnd) {
    const auto end = record.as<wire::CheckpointEnd>();
    if (!end) return false;
    with_store(turn, rank, [&](CheckpointStore& store) { store.end_call(end->call); });
    router_.tell(turn, rank, wire::Done{});
    return true;
  }
  const auto asked = record.as<wire::CheckpointCall>();
  if (!asked || !asked->is_sound()) return false;
  checkpoint::Window window;
  if (asked->has_window()) {
    ranks_.with_server(turn, rank, [&](Server& server) {
      std::tie(window.memory, window.size) = server.share_memory(rank, asked->window);
    });
    if (!window.memory) return false;
  }
  with_store(turn, rank,
             [&](CheckpointStore& store) { store.begin_call(*asked, std::move(window)); });
  return true;
}

void CheckpointStores::end_calls(Turn& turn, Rank rank) {
  if (find(ranks_.at(rank)) != nullptr) with_store(turn, rank, &CheckpointStore::rank_ended);
}

void CheckpointStores::machine_changed(MachineId machine) {
  for (const auto& each : ranks_.all()) {
    // One that has never been needed may now be the cataloguer.
    if (find(*each) == nullptr && host_.disk() == nullptr) continue;
    chores_.add([this, machine, rank = each->rank](Turn& turn) {
      with_store(turn, rank, [&](CheckpointStore& store) {
        store.machine_changed(machine, context_.state(machine));
      });
    });
  }
}

void CheckpointStores::tick() {
  for (const auto& each : ranks_.all()) {
    Local* held = find(*each);
    if (held == nullptr || !held->wants_tick.exchange(false)) continue;
    chores_.add(
        [this, rank = each->rank](Turn& turn) { with_store(turn, rank, &CheckpointStore::tick); });
  }
}

void CheckpointStores::settle_questions(std::uint64_t through) {
  if (through == settled_question_.load()) return;
  settled_question_ = through;
  tick();
}

void CheckpointStores::describe(Turn& turn, Snapshot& snapshot) {
  for (const auto& each : ranks_.all()) {
    if (find(*each) == nullptr) continue;
    with_store(turn, each->rank, [&](const CheckpointStore& store) { store.describe(snapshot); });
  }
}

}  // namespace tidelock::protocol
