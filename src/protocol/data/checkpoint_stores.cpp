// Runs the checkpoint store of each local rank, under a mutex of its own, so that a checkpoint
// holds up no epoch. A checkpoint store is made when it is first needed.
#include "protocol/checkpoint/store.hpp"
#include "protocol/data/local_rank.hpp"

namespace tidelock::protocol {

using checkpoint::CheckpointStore;

// About four slices long, so that saves take a small share of threads that are all busy.
constexpr Time kSlicePatience = 2ms;

struct DataPath::LocalCheckpointStore final : checkpoint::Host {
  LocalCheckpointStore(DataPath& path, Rank rank)
      : data(path), store(rank, *path.layout_, *this, now) {}

  std::byte* send(const wire::Header& header) override { return data.send(*turn, header); }
  checkpoint::Block allocate(std::size_t bytes) override { return data.host_.allocate(bytes); }
  std::uint64_t question_membership() override {
    const std::uint64_t question = ++data.last_question_;
    if (!is_settled(question)) data.control_.membership_questioned();
    return question;
  }
  bool is_settled(std::uint64_t question) override {
    return question <= data.settled_question_.load();
  }
  bool has_failed(Rank rank) override { return data.fenced_[rank].load(); }
  void checkpoint_event(const CheckpointEvent& event) override {
    data.control_.checkpoint_event(event);
  }

  DataPath& data;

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

DataPath::LocalCheckpointStore& DataPath::checkpoint_store_of(Rank rank) {
  LocalRank& owner = local(rank);
  if (LocalCheckpointStore* known = owner.store.load()) return *known;
  const std::lock_guard lock(stores_mutex_);
  if (!layout_) layout_ = std::make_shared<checkpoint::Layout>(directory_.start());
  if (owner.store.load() == nullptr) {
    owner.store = stores_.emplace_back(std::make_shared<LocalCheckpointStore>(*this, rank)).get();
  }
  return *owner.store.load();
}

void DataPath::with_checkpoint_store(Turn& turn, Rank rank,
                                     const std::function<void(CheckpointStore&)>& action) {
  leave(turn);
  LocalCheckpointStore& held = checkpoint_store_of(rank);
  const std::lock_guard lock(held.mutex);
  turn.now_ = clock_.now();
  held.turn = &turn;
  held.now = std::max(held.now, turn.now_.running);
  if (!std::exchange(held.introduced, true)) {
    for (MachineId machine = 0; machine < peers_.size(); ++machine) {
      held.store.machine_changed(machine, peers_[machine].state);
    }
  }
  action(held.store);
  stop_writing(turn);
  held.wants_tick.store(held.store.wants_tick(), std::memory_order_relaxed);
  if (!held.store.busy() || std::exchange(held.slice_queued, true)) return;
  const auto slice = [this, rank, &held](Turn& later) {
    with_checkpoint_store(later, rank, [&](CheckpointStore& store) {
      held.slice_queued = false;
      store.work();
    });
  };
  add_chore(slice, kSlicePatience);
}

std::byte* DataPath::mail_checkpoint_store(Turn& turn, const wire::Header& header) {
  const Rank rank = header.destination;
  stop_writing(turn);
  LocalCheckpointStore& held = checkpoint_store_of(rank);
  start_writing(turn, held.mail_mutex);
  if (held.mail.empty()) {
    add_chore([this, rank, &held](Turn& later) {
      with_checkpoint_store(later, rank, [&](CheckpointStore& store) {
        start_writing(later, held.mail_mutex);
        const Buffer mail = std::exchange(held.mail, {});
        stop_writing(later);
        for (Bytes rest = mail.view(); const auto record = wire::take_record(rest);) {
          store.receive(record);
        }
      });
    });
  }
  return wire::start_record(held.mail.extend(wire::record_bytes(header.body_bytes)), header);
}

void DataPath::accept_for_checkpoint_store(Turn& turn, const wire::Record& record) {
  with_checkpoint_store(turn, record.header.destination,
                        [&](CheckpointStore& store) { store.receive(record); });
}

bool DataPath::call_checkpoint_store(Turn& turn, const wire::Record& record) {
  const Rank rank = record.header.source;
  if (record.header.kind == wire::Kind::kCheckpointEnd) {
    const auto end = record.as<wire::CheckpointEnd>();
    if (!end) return false;
    with_checkpoint_store(turn, rank, [&](CheckpointStore& store) { store.end_call(end->call); });
    tell(turn, rank, wire::Done{});
    return true;
  }
  const auto call = record.as<wire::CheckpointCall>();
  if (!call || !call->is_sound()) return false;
  checkpoint::Window window;
  if (call->task != wire::CheckpointTask::kDrop) {
    with_server(turn, rank, [&](Server& server) {
      std::tie(window.memory, window.size) = server.share_memory(rank, call->window);
    });
    if (!window.memory) return false;
  }
  with_checkpoint_store(
      turn, rank, [&](CheckpointStore& store) { store.begin_call(*call, std::move(window)); });
  return true;
}

void DataPath::end_checkpoint_store_calls(Turn& turn, Rank rank) {
  if (local(rank).store.load() != nullptr)
    with_checkpoint_store(turn, rank, &CheckpointStore::rank_ended);
}

// These two leave it to the workers, so that the control plane waits for no checkpoint store's
// slice.
void DataPath::tell_checkpoint_stores(MachineId machine) {
  for (const auto& each : locals_) {
    if (each->store.load() == nullptr) continue;
    add_chore([this, machine, rank = each->rank](Turn& turn) {
      with_checkpoint_store(turn, rank, [&](CheckpointStore& store) {
        store.machine_changed(machine, peers_[machine].state);
      });
    });
  }
}

void DataPath::tick_checkpoint_stores() {
  for (const auto& each : locals_) {
    LocalCheckpointStore* held = each->store.load();
    if (held == nullptr || !held->wants_tick.exchange(false)) continue;
    add_chore([this, rank = each->rank](Turn& turn) {
      with_checkpoint_store(turn, rank, &CheckpointStore::tick);
    });
  }
}

void DataPath::settle_questions(std::uint64_t through) {
  if (through <= settled_question_.load()) return;
  settled_question_ = through;
  tick_checkpoint_stores();
}

void DataPath::describe_checkpoint_stores(Turn& turn, Snapshot& snapshot) {
  for (const auto& each : locals_) {
    if (each->store.load() == nullptr) continue;
    with_checkpoint_store(turn, each->rank,
                          [&](const CheckpointStore& store) { store.describe(snapshot); });
  }
}

}  // namespace tidelock::protocol
