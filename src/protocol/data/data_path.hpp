// Carries records between local ranks, their targets and the links to other machines. No I/O, and
// any number of threads may run it at once. Each local rank has a Server of its own under a mutex,
// so fencing is serial for each target.
//
// Each source file of this folder says what part it does. Locks are taken in this order: a link's
// input, a rank's outbox, a rank's server or checkpoint store, the table of links, a link's state
// or a rank's inbox, and last the log of ends.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/mutex.hpp"
#include "protocol/checkpoint/host.hpp"
#include "protocol/data/crowd_meter.hpp"
#include "protocol/data/outbox.hpp"
#include "protocol/engine_clock.hpp"
#include "protocol/link/link.hpp"
#include "protocol/link/transport.hpp"
#include "protocol/rma/server.hpp"
#include "wire/queue.hpp"

namespace tidelock::protocol {

namespace checkpoint {
class Layout;
class CheckpointStore;
}  // namespace checkpoint

class DataPath {
  struct LocalCheckpointStore;
  struct LocalRank;
  struct SharedLink;

 public:
  class Host {
   public:
    virtual Outbox& outbox(Rank rank) = 0;
    // Space for one record to a local rank, valid until the next call for that rank.
    virtual std::byte* deliver(Rank rank, std::size_t bytes) = 0;
    // Shows the rank what was delivered.
    virtual void publish(Rank rank) = 0;
    // has_chores() has become true.
    virtual void chores_waiting() = 0;
    // For the copies of checkpoints. Null if memory is short.
    virtual checkpoint::Block allocate(std::size_t /*bytes*/) { return nullptr; }

   protected:
    ~Host() = default;
  };

  // What one thread has done and not yet sent. No lock is held between its calls.
  class Turn {
    friend DataPath;
    Now now_;
    Time served_at_{};             // when a request, a reply or a message last came
    LocalRank* target_ = nullptr;  // whose server is locked
    Mutex* writing_ = nullptr;     // the lock of the space that was last handed out
    std::vector<SharedLink*> links_;
    std::vector<LocalRank*> inboxes_;
    Buffer loopback_;  // engine-to-engine records for this machine itself
    Buffer void_;      // takes records that have nowhere to go
  };

  // The control plane, as any thread of the data path may call it.
  class Control {
   public:
    // A record for the engine itself. Returns false if no rank may send it.
    virtual bool from_rank(Turn& turn, const wire::Record& record) = 0;
    // What another machine has sent with tell_engine().
    virtual void from_engine(MachineId /*from*/, const wire::Record& /*record*/) {}
    virtual void lock_event(const LockEvent& event) = 0;
    virtual void checkpoint_event(const CheckpointEvent& /*event*/) {}
    virtual void silent_machine_awaited(MachineId machine) = 0;
    // A link has brought it before the gossip has. The servers are fenced already.
    virtual void end_passed_on(const wire::End& /*end*/) {}
    // All that a dead rank had sent here has been acted on.
    virtual void final_records_came(Rank /*rank*/) {}
    // Another machine's pass_on(). Returns false if it and all that follows must be ignored.
    virtual bool take_amendment(MachineId /*from*/, Bytes /*amendment*/) { return false; }
    // last_question() has grown.
    virtual void membership_questioned() {}

   protected:
    ~Control() = default;
  };

  enum class Reach : std::uint8_t { kUntilCongested, kEverything };

  struct Parts {
    const EngineClock& clock;
    LeaseClock& lease_clock;
    Host& host;
    Transport& transport;
    Control& control;
  };

  // The local ranks' traffic to each other machine is spread over up to `link indexes` links.
  DataPath(const Directory& directory, MachineId self, std::size_t links_per_peer,
           const Parts& parts);
  ~DataPath();

  // The most link indexes that any machine of the job uses.
  static std::uint32_t most_links_per_peer(const Directory& directory);

  // Passes on what a local rank has published. Returns whether there was any.
  bool drain(Turn& turn, Rank rank, Reach reach);
  // Has the host publish again, for a rank that has made room in its inbox.
  void republish(Turn& turn, Rank rank);

  // Takes in whole frames. They may be reused once this returns.
  void receive(Turn& turn, LinkId id, Bytes frames, std::optional<MachineId> relay = {});
  void receive_datagram(Turn& turn, LinkId id, Bytes frame);
  // The transport has room again. If it `lost` frames, those not yet acknowledged are sent again.
  void resume(Turn& turn, LinkId id, bool lost);

  // Long jobs proceed in slices, between which the caller serves others.
  bool has_chores() const { return chore_count_.load() != 0; }
  void do_chore(Turn& turn);
  // Whether this thread should do one. While it serves ranks, it gives idle threads some time to
  // take the slices of checkpoints.
  bool has_chore_for(const Turn& turn, Time now) const;

  // Shows local ranks what they have been sent.
  void publish(Turn& turn);
  // The same, and ends a batch of input: whatever is ready for one link leaves in one frame.
  void flush(Turn& turn);

  // The rest is for the control plane.
  void tick(Turn& turn);

  template <wire::Plain Body>
  void tell(Turn& turn, Rank rank, const Body& body) {
    wire::put(send(turn, wire::header_for<Body>(rank, rank)), body);
    stop_writing(turn);
  }
  // For another machine's control plane.
  template <wire::Plain Body>
  void tell_engine(Turn& turn, MachineId machine, const Body& body) {
    turn.now_ = clock_.now();
    wire::put(append(turn, {machine, 0}, wire::header_for<Body>(0, 0)), body);
    stop_writing(turn);
  }
  // Passes on the last records of a rank that has ended.
  void close_outbox(Turn& turn, Rank rank);
  // Tells every target that the rank has used, after all that the rank has published.
  void tell_targets(Turn& turn, Rank rank, wire::Condition condition);
  // Tells that machine too that the rank has failed, unless it has been told.
  void ensure_final_records(Turn& turn, Rank rank, MachineId machine);
  // Those of its targets' machines that have yet to act on some of what the rank had sent by then.
  std::vector<MachineId> still_owed(Rank rank, Time by);

  // Each must come before any rank is told. Afterwards no write of that rank or machine, or to that
  // window, lands here, or on any machine that has had a later record from here.
  void fence_off_rank(Turn& turn, Rank rank);
  void fence_off_machine(Turn& turn, MachineId machine);
  void fence_off_window(Turn& turn, ContextId context);  // ignores a context that is no window's

  // Every link carries the amendment ahead of its next record, as it does an End.
  void pass_on(Bytes amendment);
  // Makes room for the directory's first `total` ranks. Any thread may call these two.
  void add_ranks(std::size_t total);
  void forget_ends();  // those of the families that the directory has forgotten
  std::size_t ends_kept();
  WorldId family_of(const wire::End& end) const;

  void with_server(Turn& turn, Rank rank, const std::function<void(Server&)>& action);
  void each_server(Turn& turn, const std::function<void(Server&)>& action);
  // These pass over links that were never used, or are closed.
  void with_link(Turn& turn, LinkId id, const std::function<void(Link&)>& action);
  void each_link(Turn& turn, MachineId peer, const std::function<void(Link&)>& action);
  std::vector<MachineId> linked_machines();

  // Requests of a machine that is not live are held. A final state closes its links, and every link
  // if it is this machine.
  void set_state(MachineId machine, MachineState state);
  void close_links(MachineId machine);
  // Stops promising. Once the last promise has run out, starts the link generation and returns
  // true.
  bool start_link_generation(Turn& turn, MachineId peer, std::uint32_t link_generation);
  // Makes sure that a broken path between the two is noticed.
  void depend_on(Turn& turn, Rank origin, Rank target);

  // A rank's own record for its checkpoint store. Returns false if it makes no sense.
  bool call_checkpoint_store(Turn& turn, const wire::Record& record);
  // Once this returns, no checkpoint store touches the rank's windows.
  void end_checkpoint_store_calls(Turn& turn, Rank rank);
  // The checkpoint stores' questions about this machine's membership: see Standing.
  std::uint64_t last_question() const { return last_question_.load(); }
  void settle_questions(std::uint64_t through);
  void describe_checkpoint_stores(Turn& turn, Snapshot& snapshot);

 private:
  struct Peer {
    std::atomic<MachineState> state = MachineState::kLive;
    std::atomic<bool> given_up = false;  // and it has not come back since
    std::uint32_t link_generation = 0;   // these two under links_mutex_
    bool linked = false;
    bool fenced = false;                        // under ends_mutex_
    std::atomic<std::uint32_t> counted_in = 0;  // a window of the crowd's meter
  };

  // routing.cpp
  LocalRank& local(Rank rank) { return *locals_[local_index_[rank]]; }
  bool is_local(Rank rank) const { return directory_.machine_of(rank) == self_; }
  bool is_rank(Rank rank) const { return rank < fenced_.size(); }  // it may lag the directory
  LinkId link_between(Rank origin, Rank target) const;
  LinkId link_from(Rank remote) const { return link_between(remote, remote); }
  void enter(Turn& turn, LocalRank& target);
  void leave(Turn& turn);
  static void start_writing(Turn& turn, Mutex& mutex);
  static void stop_writing(Turn& turn);
  void accept(Turn& turn, const wire::Record& record, Server::Arrival arrival);
  void forward(Turn& turn, const wire::Record& record);
  std::byte* send(Turn& turn, const wire::Header& header);
  std::byte* append(Turn& turn, LinkId id, const wire::Header& header);
  void add_chore(std::function<void(Turn&)> chore, Time patience = {});
  void count_chores();

  // outboxes.cpp
  bool drain_locked(Turn& turn, LocalRank& sender, Reach reach, const SharedLink* admitted_to);
  SharedLink* link_for(Turn& turn, LocalRank& sender, const wire::Header& header);
  wire::Record send_share(Turn& turn, SharedLink& shared, LocalRank& sender, wire::Record record);
  bool set_aside(Turn& turn, SharedLink& shared, LocalRank& sender, const wire::Record& record);
  void send_set_aside(Turn& turn, LocalRank& sender, Reach reach, const SharedLink*& admitted_to);
  bool pass(Turn& turn, const wire::Record& record);
  bool must_wait(Turn& turn, SharedLink& shared, Rank sender);
  bool is_congested(const SharedLink& shared, Now now) const;
  bool is_backed_up(const Outbound& out, std::size_t most, Now now) const;
  bool has_room(Turn& turn, Rank origin, Rank target, std::uint64_t& place);
  void move_line_if_due(SharedLink& shared, Now now);
  void move_line(Turn& turn, SharedLink& shared);
  void tell_machine(Turn& turn, const LocalRank& origin, MachineId machine,
                    wire::Condition condition);
  void revoke(Turn& turn, const wire::Header& request, wire::EpochId epoch);

  // ends.cpp
  bool knows(const wire::End& end);
  void log(const wire::End& end);
  void take_end(Turn& turn, const wire::End& end);
  std::byte* append_to(SharedLink& shared, const wire::Header& header, Now now);

  // checkpoint_stores.cpp
  LocalCheckpointStore& checkpoint_store_of(Rank rank);
  void with_checkpoint_store(Turn& turn, Rank rank,
                             const std::function<void(checkpoint::CheckpointStore&)>& action);
  std::byte* mail_checkpoint_store(Turn& turn, const wire::Header& header);
  void accept_for_checkpoint_store(Turn& turn, const wire::Record& record);
  void tell_checkpoint_stores(MachineId machine);
  void tick_checkpoint_stores();

  // links.cpp
  std::atomic<SharedLink*>& slot(LinkId id) {
    return table_[id.peer * most_links_per_peer_ + id.link_index];
  }
  std::vector<SharedLink*> links();
  SharedLink* open_link(Turn& turn, LinkId id);
  static void mark(Turn& turn, SharedLink& shared);
  void transmit(Turn& turn, SharedLink& shared);
  void try_bypass(SharedLink& shared);
  bool may_act(const SharedLink& shared, Now now) const;
  bool may_apply(const SharedLink& shared, Now now) const;
  bool leased(Turn& turn, Rank origin, Rank target);
  Time wanted_at(Turn& turn, Rank origin, Rank target, Time needed);
  void apply_held(Turn& turn, SharedLink& shared);
  Bytes apply(Turn& turn, SharedLink& shared, Bytes records, Server::Arrival arrival);

  // relays.cpp
  std::optional<MachineId> relay_to(MachineId crowded) const;
  bool reroute(SharedLink& shared, Now now);
  static bool keeps_batch_back(SharedLink& shared, Now now);
  void note_arrival(SharedLink& shared, std::size_t bytes, std::optional<MachineId> relay, Now now);
  std::size_t send_by_relay(const SharedLink& shared, std::span<const Bytes> frames);
  void take_relayed(Turn& turn, SharedLink& trunk, const wire::Record& record);
  bool pass_relayed(Turn& turn);
  void put_on_trunk(Turn& turn, MachineId next, const wire::Record& record);

  const Directory& directory_;
  const MachineId self_;
  const EngineClock& clock_;
  LeaseClock& lease_clock_;
  Host& host_;
  Transport& transport_;
  Control& control_;

  Table<std::unique_ptr<LocalRank>> locals_;
  Table<std::uint32_t> local_index_;  // by rank
  // By rank. That of another machine's rank is learned from its records.
  Table<std::atomic<std::uint8_t>> link_index_of_;

  Table<std::atomic<bool>> fenced_;  // by rank: it opens no more epochs here
  Mutex ends_mutex_;
  struct Logged {
    wire::End end;
    std::vector<std::byte> amendment;  // in its place, unless this is empty
  };
  std::map<std::size_t, Logged> log_;  // by position
  std::set<wire::End> known_ends_;
  std::atomic<std::size_t> logged_ = 0;

  Table<Peer> peers_;
  std::atomic<bool> expelled_ = false;
  std::atomic<bool> over_budget_ = false;  // the backlogs of all links, at the last tick
  std::atomic<std::size_t> bytes_aside_ = 0;

  const std::uint32_t most_links_per_peer_;
  const std::size_t links_per_peer_;
  Table<std::atomic<SharedLink*>> table_;
  Mutex links_mutex_;
  std::vector<std::unique_ptr<SharedLink>> links_;
  std::vector<MachineId> linked_;

  std::atomic<std::uint64_t> last_question_ = 0;
  std::atomic<std::uint64_t> settled_question_ = 0;
  Mutex stores_mutex_;  // for making one
  std::shared_ptr<const checkpoint::Layout> layout_;
  std::vector<std::shared_ptr<LocalCheckpointStore>> stores_;
  alignas(wire::kCacheLine) CrowdMeter crowd_;
  alignas(wire::kCacheLine) std::atomic<bool> has_relayed_ = false;
  Mutex relayed_mutex_;  // taken last of all
  Buffer relayed_;
  bool passing_relayed_ = false;

  struct Chore {
    std::function<void(Turn&)> action;
    bool patient;
  };
  alignas(wire::kCacheLine) std::atomic<std::size_t> chore_count_ = 0;
  std::atomic<Time> chore_due_{};  // for a thread that is busy
  Mutex chores_mutex_;
  std::multimap<Time, Chore> chores_;  // by when their patience ends
};

using Turn = DataPath::Turn;

}  // namespace tidelock::protocol
