// Runs the checkpoint store of each local slot, under a mutex of its own, so that a checkpoint
// holds up no epoch. A store is made when it is first needed. The data path knows the stores only
// as a handler of their records.
#pragma once

#include <set>

#include "protocol/checkpoint/host.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::protocol {

namespace checkpoint {
class BlockPool;
class CheckpointStore;
class Pacer;
class Room;
struct ImageReply;
struct ImageRequest;
}  // namespace checkpoint

class CheckpointStores {
 public:
  // Any thread may call these.
  class Host {
   public:
    // Throws std::system_error if the memory cannot be had.
    virtual std::unique_ptr<Memory> open_memory(Rank /*rank*/, const wire::Expose& /*window*/) {
      return nullptr;
    }
    // For the copies of checkpoints. Null if memory is short.
    virtual checkpoint::Block allocate(std::size_t /*bytes*/) { return nullptr; }
    virtual bool has_room_for(std::size_t /*bytes*/) { return true; }
    // The same for bytes that its ranks may take too.
    virtual bool machine_has_room_for(std::size_t bytes) { return has_room_for(bytes); }
    // Null if the job has no checkpoint folder.
    virtual checkpoint::Disk* disk() { return nullptr; }

   protected:
    ~Host() = default;
  };
  class Control {
   public:
    virtual void checkpoint_event(const CheckpointEvent& /*event*/) {}
    // last_question() has grown.
    virtual void membership_questioned() {}

   protected:
    ~Control() = default;
  };

  CheckpointStores(DataPath& data, Host& host, Control& control);
  ~CheckpointStores();

  // A rank's own record for its store. Returns false if it makes no sense.
  bool call(Turn& turn, const wire::Record& record);
  // Once this returns, no store touches the rank's windows.
  void end_calls(Turn& turn, Rank rank);
  // Any thread may call this, and it never waits. `then` is called in a store.
  void ask_cataloguer(const wire::CheckpointName& name, const checkpoint::ImageRequest& request,
                      std::function<void(const checkpoint::ImageReply&)> then);
  void describe(Turn& turn, Snapshot& snapshot);
  // Of each segment that a list here names, and perhaps of those lists. It waits for each store.
  void for_each_holding(bool with_lists, const checkpoint::VisitHolding& visit);
  // True once, after some store has saved, restored or held a copy. For the thread that ticks.
  bool take_first_use() { return have_been_used_ && !std::exchange(is_use_told_, true); }
  // So far, to and from other machines.
  std::uint64_t bytes_moved() const { return bytes_moved_.load(std::memory_order_relaxed); }
  checkpoint::Pacer& pacer() { return *pacer_; }

  // These leave the work to the workers, so that the control plane waits for no store's slice.
  void machine_changed(MachineId machine);  // after the data path has been told
  void set_draining(MachineId machine, bool draining) { mark(draining_, machine, draining); }
  void set_slow(MachineId machine, bool slow) { mark(slow_, machine, slow); }
  void set_stuck_pairs(const StuckPairs& pairs) { set(stuck_pairs_, pairs); }
  void set_established(std::uint32_t seats) { set(established_, seats); }
  void set_seat_changes(std::uint32_t count) { set(seat_changes_, count); }
  // All that the data path has been told of, and so many changes of seats.
  // This machine has been set aside by that many changes of seats. Until the stores have left their
  // seats, they must not do without any other machine.
  void hide_crashes_ahead_of(std::uint32_t seat_changes);
  void reveal_crashes();
  void write_off_failures(std::uint32_t seat_changes);
  // Every list here is held by those that the news so far calls for.
  bool are_lists_at_rest();
  cluster::Fellows fellows();  // of all those lists
  // Calls it now or in a tick, once they are.
  void when_lists_rest(std::function<void()> action);
  void review_names();  // a member of an ensemble is done, and its checkpoints go
  void tick();
  // This machine is draining, and no copy or list depends on it any more.
  bool is_drained();

  // The stores' questions about this machine's membership: see Standing.
  std::uint64_t last_question() const { return last_question_.load(); }
  void settle_questions(std::uint64_t through);

 private:
  struct Local;

  using Action = std::function<void(checkpoint::CheckpointStore&)>;

  Local* find(SlotId slot) { return by_slot_[number_of(slot)].load(); }
  Local& store_of(SlotId slot);
  void with_store(Turn& turn, SlotId slot, const Action& action);
  void pace(Turn& turn, Rank rank, const wire::CheckpointCall& call);
  checkpoint::Window open_arrays(Rank rank, wire::CheckpointCall& call);
  void save_ended(const checkpoint::EndedSave& save);
  bool has_room_for(std::size_t bytes);
  void count_machines();
  void bring_up_to_date(Local& held);
  checkpoint::MemberSaves* members() const;  // null outside an ensemble
  void check_lists();
  void tick_pool();
  template <class Fact>
  void set(Fact& known, const Fact& value) {
    std::unique_lock lock(mutex_);
    if (std::exchange(known, value) == value) return;
    lock.unlock();
    machine_changed(context_.self);
  }
  void mark(std::set<MachineId>& marked, MachineId machine, bool is_marked);
  std::byte* mail(Turn& turn, const wire::Header& header);

  const data::Context& context_;
  const data::EndLog& ends_;
  data::Chores& chores_;
  data::Links& links_;
  data::LocalRanks& ranks_;
  data::Router& router_;
  Host& host_;
  Control& control_;
  const std::shared_ptr<checkpoint::BlockPool> pool_;
  const std::unique_ptr<checkpoint::Room> room_;
  const std::unique_ptr<checkpoint::SendQueue> send_queue_;
  const std::unique_ptr<checkpoint::Pacer> pacer_;
  Time pool_tick_at_{};

  std::atomic<bool> have_been_used_ = false;
  bool is_use_told_ = false;
  std::atomic<std::uint64_t> bytes_moved_ = 0;
  std::atomic<std::uint64_t> last_question_ = 0;
  std::atomic<std::uint64_t> settled_question_ = 0;
  std::size_t machines_;  // at the last tick
  std::size_t counted_changes_ = SIZE_MAX;
  bool has_ticked_ = false;
  std::vector<std::atomic<Local*>> by_slot_;
  std::atomic<std::size_t> changes_ = 0;
  std::function<void()> awaiting_lists_;

  Mutex mutex_;
  std::vector<std::unique_ptr<Local>> stores_;
  std::map<MachineId, std::size_t> last_change_;  // as a value of changes_
  std::set<MachineId> draining_;
  std::set<MachineId> slow_;
  std::set<MachineId> written_off_;
  StuckPairs stuck_pairs_;
  std::uint32_t established_ = 0;  // seats
  std::uint32_t seat_changes_ = 0;
  std::uint32_t written_off_changes_ = 0;  // of those
  bool hides_crashes_ = false;
};

}  // namespace tidelock::protocol
