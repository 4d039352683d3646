// Runs the checkpoint store of each local rank, under a mutex of its own, so that a checkpoint
// holds up no epoch. A store is made when it is first needed. The data path knows the stores only
// as a handler of their records.
#pragma once

#include "protocol/checkpoint/host.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::protocol {

namespace checkpoint {
class Layout;
class CheckpointStore;
}  // namespace checkpoint

class CheckpointStores {
 public:
  // Any thread may call these.
  class Host {
   public:
    // For the copies of checkpoints. Null if memory is short.
    virtual checkpoint::Block allocate(std::size_t /*bytes*/) { return nullptr; }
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
  void describe(Turn& turn, Snapshot& snapshot);

  // These two leave the work to the workers, so that the control plane waits for no store's slice.
  void machine_changed(MachineId machine);  // after the data path has been told
  void tick();

  // The stores' questions about this machine's membership: see Standing.
  std::uint64_t last_question() const { return last_question_.load(); }
  void settle_questions(std::uint64_t through);

 private:
  struct Local;

  Local* find(const data::LocalRank& owner);
  Local& store_of(Rank rank);
  void with_store(Turn& turn, Rank rank,
                  const std::function<void(checkpoint::CheckpointStore&)>& action);
  std::byte* mail(Turn& turn, const wire::Header& header);

  const data::Context& context_;
  const data::EndLog& ends_;
  data::Chores& chores_;
  data::LocalRanks& ranks_;
  data::Router& router_;
  Host& host_;
  Control& control_;

  std::atomic<std::uint64_t> last_question_ = 0;
  std::atomic<std::uint64_t> settled_question_ = 0;
  Mutex mutex_;  // for making one
  std::unique_ptr<const checkpoint::Layout> layout_;
  std::vector<std::unique_ptr<Local>> stores_;
  Table<std::atomic<Local*>> by_index_;  // of the local ranks, as far as it has been needed
};

}  // namespace tidelock::protocol
