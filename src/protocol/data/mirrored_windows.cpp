#include "protocol/data/mirrored_windows.hpp"

#include "protocol/checkpoint/disk.hpp"
#include "protocol/data/checkpoint_stores.hpp"
#include "protocol/mirror/mirrors.hpp"

namespace tidelock::protocol {

using mirror::Mirrors;
using wire::Kind;

struct MirroredWindows::Parts final : mirror::Host {
  Parts(DataPath& its_data, Control& its_control, CheckpointStores& its_stores,
        checkpoint::Disk* its_disk)
      : data(its_data), control(its_control), stores(its_stores), disk(its_disk) {}

  // All notes to one machine take one link, which keeps their order.
  std::byte* send(MachineId other, const wire::Header& header) override {
    return data.links().append(*turn, {other, 0}, header);
  }
  std::byte* deliver(const wire::Header& header) override {
    return data.router().send(*turn, header);
  }
  void wish(const std::vector<mirror::Placement>& placements) override {
    control.placements_wished(placements);
  }
  void fence(std::uint32_t view) override { control.fence_wanted(view); }
  std::uint64_t failures() override {
    turn->stop_writing();
    data.ends().look_for_deaths();
    return data.ends().ends_logged();
  }
  bool has_failed(Rank rank) override {
    return data.ends().is_rank(rank) && data.ends().is_fenced(rank);
  }
  bool is_dying(Rank rank) override { return context.host.outbox(rank).is_dying(); }
  bool has_folder() override { return disk != nullptr; }
  mirror::Urgency urgency() override {
    using enum mirror::Urgency;
    return disk->closing ? kLast : disk->hurried ? kSoon : kNone;
  }
  void on_disk(mirror::DiskTask task, mirror::DiskResult then) override {
    const mirror::Folder folder{disk->files, disk->job, disk->owner_file};
    disk->run_apart([this, folder, task = std::move(task), then = std::move(then)] {
      std::optional<disk::FileError> error;
      try {
        task(folder);
      } catch (const disk::FileError& thrown) {
        error = thrown;
      }
      return [=, this] { enter_later([=] { then(error ? &*error : nullptr); }); };
    });
  }
  void ask_cataloguer(std::string_view name, const mirror::ImageRequest& request,
                      mirror::CatalogResult then) override {
    stores.ask_cataloguer(wire::CheckpointName::of(name), request,
                          [this, then = std::move(then)](const mirror::ImageReply& reply) {
                            enter_later([=] { then(reply); });
                          });
  }
  checkpoint::Unwritten& unwritten() override { return disk->unwritten; }
  void lock_event(const LockEvent& event) override { context.control.lock_event(event); }
  void checkpoint_event(const CheckpointEvent& event) override { control.checkpoint_event(event); }

  template <class Action>
  void locked(Turn& callers, Action action) {
    data.ranks().leave(callers);
    const std::lock_guard lock(mutex);
    turn = &callers;
    turn->now = context.clock.now();
    now = std::max(now, turn->now.running);
    if (has_news) {
      std::unique_lock news_lock(news_mutex);
      has_news = false;
      const auto placements = std::exchange(news, {});
      news_lock.unlock();
      for (const auto& [placement, view] : placements)
        placement ? mirrors.placed(*placement, view) : mirrors.placements_lost();
    }
    action();
    turn->stop_writing();
  }

  // The flush comes as the turn ends, so all that the turn brings shares its notes.
  template <class Action>
  void enter(Turn& callers, Action action) {
    locked(callers, [&] {
      action();
      if (!mirrors.needs_flush() || std::exchange(flusher, turn) == turn) return;
      wire::start_record(turn->loopback.extend(wire::record_bytes(0)), {0, Kind::kMirrorNote});
    });
  }

  void flush(Turn& callers) {
    locked(callers, [&] {
      flusher = nullptr;
      mirrors.flush();
    });
  }

  void enter_later(std::function<void()> action) {
    data.chores().add([this, action = std::move(action)](Turn& later) { enter(later, action); });
  }

  DataPath& data;
  const data::Context& context = data.context();
  Control& control;
  CheckpointStores& stores;
  checkpoint::Disk* const disk;

  Mutex mutex;
  Turn* turn = nullptr;
  const Turn* flusher = nullptr;  // a turn that will
  Time now{};
  Mirrors mirrors{context.directory, context.self, *this, now};

  Mutex news_mutex;
  // No placement stands for those that were lost.
  std::vector<std::pair<std::optional<mirror::Placement>, std::uint32_t>> news;
  std::atomic<bool> has_news = false;
};

MirroredWindows::MirroredWindows(DataPath& data, Control& control, CheckpointStores& stores,
                                 checkpoint::Disk* disk)
    : parts_(std::make_unique<Parts>(data, control, stores, disk)) {
  data.handlers().for_engine.add(Kind::kMirrorNote, [this](Turn& turn, const data::SharedLink& from,
                                                           const wire::Record& note) {
    parts_->enter(turn, [&] { parts_->mirrors.receive(from.id.peer, note); });
  });
  data.handlers().for_rank.add(Kind::kMirrorNote,
                               [this](Turn& turn, const wire::Record&) { parts_->flush(turn); });
}

MirroredWindows::~MirroredWindows() = default;

void MirroredWindows::placed(const mirror::Placement& placement, std::uint32_t view) {
  const std::lock_guard lock(parts_->news_mutex);
  parts_->news.emplace_back(placement, view);
  parts_->has_news = true;
}

void MirroredWindows::placements_lost() {
  const std::lock_guard lock(parts_->news_mutex);
  parts_->news.emplace_back(std::nullopt, 0);
  parts_->has_news = true;
}

bool MirroredWindows::from_rank(Turn& turn, const wire::Record& record) {
  Mirrors& mirrors = parts_->mirrors;
  bool is_sound = false;
  turn.served_at = turn.now.real;
  parts_->enter(turn, [&] {
    is_sound =
        record.header.kind == Kind::kMirrorCall && !wire::is_mirror(record.header.destination)
            ? mirrors.call(record)
            : mirrors.request(record);
  });
  return is_sound;
}

void MirroredWindows::follow_placements(Turn& turn) {
  parts_->enter(turn, [] {});
}

void MirroredWindows::rank_changed(Turn& turn, Rank rank, wire::Condition condition) {
  bool is_user = false;
  parts_->enter(turn, [&] { is_user = parts_->mirrors.is_user(rank); });
  if (!is_user) return;
  parts_->data.outboxes().drain(turn, rank, data::Reach::kEverything);
  parts_->enter(turn, [&] { parts_->mirrors.user_changed(rank, condition); });
}

void MirroredWindows::machine_changed(Turn& turn, MachineId machine, MachineState state) {
  parts_->enter(turn, [&] { parts_->mirrors.machine_changed(machine, state); });
}

void MirroredWindows::health_changed(Turn& turn, MachineId machine, const MachineHealth& health) {
  parts_->enter(turn, [&] { parts_->mirrors.health_changed(machine, health); });
}

void MirroredWindows::machine_joined(Turn& turn) {
  parts_->enter(turn, [&] { parts_->mirrors.machine_joined(); });
}

void MirroredWindows::fenced(Turn& turn, std::uint32_t view) {
  parts_->enter(turn, [&] { parts_->mirrors.fenced(view); });
}

void MirroredWindows::tick(Turn& turn) {
  parts_->enter(turn, [&] { parts_->mirrors.tick(); });
}

void MirroredWindows::describe(Turn& turn, Snapshot& snapshot) {
  parts_->enter(turn, [&] { parts_->mirrors.describe(snapshot); });
}

bool MirroredWindows::is_drained(Turn& turn) {
  bool is_drained = false;
  parts_->enter(turn, [&] { is_drained = parts_->mirrors.is_drained(); });
  return is_drained;
}

void MirroredWindows::for_each_copy(
    Turn& turn, wire::MirrorUse use,
    const std::function<void(const mirror::Placement&, Bytes)>& visit) {
  parts_->enter(turn, [&] { parts_->mirrors.for_each_copy(use, visit); });
}

}  // namespace tidelock::protocol
