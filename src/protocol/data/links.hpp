// This machine's links: which one a rank's records take, and space on them.
#pragma once

#include <functional>

#include "protocol/data/end_log.hpp"

namespace tidelock::protocol::data {

class Links {
 public:
  enum class Haste {
    kInThisTurn,
    kWithOthers,  // or else in the second tick from now
  };

  // The local ranks' traffic to each other machine is spread over up to `links_per_peer` links.
  Links(const Context& context, EndLog& ends, std::size_t links_per_peer);

  // The most link indexes that any machine of the job uses.
  static std::uint32_t most_per_peer(const Directory& directory);
  bool is_possible(LinkId id) const {
    return id.peer < context_.directory.machines() && id.link_index < most_per_peer_;
  }

  // Makes room for the directory's first `total` ranks. One thread at a time.
  void add_ranks(std::size_t total);
  void erase_ranks(const Erasure& erased) { index_of_.erase(erased); }
  void add_machines(std::size_t total);
  std::uint32_t index_of(Rank origin) const {
    return index_of_[origin].load(std::memory_order_relaxed);
  }
  std::uint32_t index_of(SlotId local) const;
  // That of another machine's rank is learned from its records.
  void note_index(Rank origin, std::uint32_t link_index) {
    if (index_of(origin) != link_index) index_of_[origin] = static_cast<std::uint8_t>(link_index);
  }
  LinkId between(Rank origin, Rank target) const {
    return {context_.directory.machine_of(context_.is_local(origin) ? target : origin),
            index_of(origin)};
  }
  LinkId from(Rank remote) const { return between(remote, remote); }

  // Null if it was never used. These two are null as well for the link of an erased rank.
  SharedLink* find(LinkId id) {
    return id.peer != kNowhere ? slot(id).load(std::memory_order_acquire) : nullptr;
  }
  // Null if it was never used, and the two machines have parted.
  SharedLink* open(LinkId id) {
    if (id.peer == kNowhere) [[unlikely]] {
      return nullptr;
    }
    SharedLink* shared = find(id);
    note_use(id.peer);
    return shared != nullptr ? shared : make(id);
  }
  // The links that this tick must look at. Those to a machine are idle once none has been used for
  // a while or waits for anything, and idle links are in only a few ticks.
  std::vector<SharedLink*> begin_tick();
  // Their machines. For the thread that ticks.
  const std::vector<MachineId>& machines_in_tick() const { return in_tick_; }
  std::vector<SharedLink*> to(MachineId peer);
  std::vector<MachineId> linked_machines();
  // Later links begin with this link generation. Fails if more than `known` have been opened.
  bool set_generation(MachineId peer, std::uint32_t link_generation, std::size_t known);
  // Every link, if the machine is this one.
  void close(MachineId machine);

  // These pass over links that were never used, or are closed.
  void with_link(Turn& turn, LinkId id, const std::function<void(Link&)>& action);
  void each_link(Turn& turn, MachineId peer, const std::function<void(Link&)>& action);
  // The transport has room again. If it `lost` frames, those not yet acknowledged are sent again.
  void resume(Turn& turn, LinkId id, bool lost);

  // Space for a record's body. It is this thread's until it next takes or drops a lock.
  std::byte* append(Turn& turn, LinkId id, const wire::Header& header, Haste haste = {});
  // The same for an open link whose state is locked.
  std::byte* append_to(SharedLink& shared, const wire::Header& header, Now now) {
    ends_.bring_up_to_date(shared, now);
    return shared.start_record(header, now);
  }
  // Comes before the link takes in stamps, so that no echo of them passes a death that has begun.
  // It must be open, and its state locked.
  void carry_deaths(Turn& turn, SharedLink& shared) {
    ends_.look_for_deaths();
    if (!ends_.lacks_a_death(shared)) return;
    ends_.bring_up_to_date(shared, turn.now);
    shared.mark(turn);
  }
  // For another machine's control plane.
  template <wire::Plain Body>
  void tell_engine(Turn& turn, MachineId machine, const Body& body, Bytes tail = {}) {
    turn.now = context_.clock.now();
    std::byte* place = append(turn, {machine, 0}, wire::header_for<Body>(0, 0, tail.size()));
    std::ranges::copy(tail, wire::put(place, body));
    turn.stop_writing();
  }

 private:
  struct Peer {
    std::uint32_t link_generation = 0;
    std::size_t opened = 0;
  };

  std::atomic<SharedLink*>& slot(LinkId id) {
    return table_[id.peer * most_per_peer_ + id.link_index];
  }
  SharedLink* make(LinkId id);
  std::vector<SharedLink*> all();  // that are not closed
  void note_use(MachineId peer) {
    std::atomic<std::uint32_t>& ticks = ticks_since_use_[peer];
    if (ticks.load(std::memory_order_relaxed) != 0) ticks.store(0, std::memory_order_relaxed);
  }

  const Context& context_;
  EndLog& ends_;
  const std::uint32_t most_per_peer_;
  const std::size_t own_per_peer_;
  SparseTable<std::atomic<std::uint8_t>> index_of_;  // by rank
  Table<std::atomic<SharedLink*>> table_;
  Table<std::atomic<std::uint32_t>> ticks_since_use_;  // by machine
  std::vector<MachineId> in_tick_;
  SeriesBudgets budgets_{context_.directory.machine(context_.self).planned_slots()};

  Mutex mutex_;
  Table<Peer> peers_;
  std::vector<std::unique_ptr<SharedLink>> links_;
  std::vector<SharedLink*> open_;  // a turn may still point to the others
  std::vector<MachineId> linked_;
};

}  // namespace tidelock::protocol::data
