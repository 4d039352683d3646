// All of one engine's protocol, with no I/O: it takes records, stream bytes, datagrams and time,
// and calls its host. The engine and the simulator are its two hosts. machine.cpp routes records,
// local_ranks.cpp follows this machine's ranks, and peers.cpp follows the other machines.
#pragma once

#include "protocol/cluster/membership.hpp"
#include "protocol/link/link.hpp"
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {

class Machine : Membership::Host, Server::Host {
 public:
  class Host {
   public:
    // Space for one record to a local rank, valid until the next call.
    virtual std::byte* deliver(Rank rank, std::size_t bytes) = 0;
    // Warns the rank that a Revoked is coming, then passes all that it has published to
    // from_rank(). Returns the position in its queue that this reached.
    virtual std::uint64_t cut(Rank rank) = 0;
    // Throws std::system_error if the memory cannot be had.
    virtual std::unique_ptr<Memory> open_memory(Rank rank, const wire::Expose& window) = 0;

    virtual void send_datagram(MachineId to, Bytes payload) = 0;
    // link(peer)->out has bytes to write.
    virtual void link_ready(MachineId peer) = 0;

    virtual void rank_attached(Rank rank, std::int64_t pid) = 0;
    // In a final state, the peer's link is gone. If the machine is this one, every link is.
    virtual void machine_changed(MachineId machine, MachineState state) = 0;
    virtual void rank_failed(const RankEnd& end) = 0;
    virtual void lock_event(const LockEvent& event) = 0;
    virtual void dismiss_ranks() = 0;
    virtual void job_ended(const Verdict& verdict) = 0;

   protected:
    ~Host() = default;
  };

  static constexpr Time kTick = 20ms;
  // A longer gap between two readings of the clock means that the engine itself was not running.
  static constexpr Time kLongestStep = 200ms;

  Machine(const Job& job, MachineId self, Host& host, Time clock);
  ~Machine();

  // Leases are safe only if the clock is read after the input that follows it was.
  void set_clock(Time clock);
  Now now() const { return now_; }

  // Returns false if the record is one that no rank may send.
  bool from_rank(Rank rank, const wire::Record& record);
  void rank_stopped(Rank rank);
  void rank_continued(Rank rank);
  // Everything that the rank published must have been passed on first.
  void rank_ended(Rank rank, int wait_status);
  bool rank_finalized(Rank rank) const { return locals_[local_index_[rank]].finalized; }
  void abort_job(const Verdict& verdict);

  // Null if the peer has failed, or this machine has.
  Link* link(MachineId peer);
  // Takes in bytes written to link(peer)->in.space(). Returns false if they make no sense.
  bool received(MachineId peer, std::size_t bytes);
  void crash_confirmed(MachineId peer);
  void datagram(MachineId from, Bytes payload);
  // Whether records for this rank's machine should wait in their queue, to bound memory.
  bool congested(Rank destination) const;

  // A gate that would not shut has done so.
  void retry_grants() { server_.retry(); }

  void tick();
  // Ends a batch of input: whatever is ready for one machine leaves in one frame.
  void flush();

  const Membership& membership() const { return membership_; }
  Snapshot snapshot();

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    MachineState state = MachineState::kLive;
    std::uint32_t era = 0;
    bool given_up = false;  // local ranks have been told that it is unreachable
    bool dirty = false;
    Time vouched_at = kLongAgo;
  };

  struct LocalRank {
    Rank rank = 0;
    std::vector<bool> touched;  // the machines that it has sent to
    std::optional<Time> stopped_since;
    bool paused = false;
    bool finalized = false;
    bool ended = false;
  };

  struct PendingEnd {
    RankEnd end;
    Time since;
  };

  // machine.cpp
  std::byte* send(const wire::Header& header) override;
  void forward(const wire::Record& record);
  void accept(const wire::Record& record, std::uint32_t era);
  void deliver_held(MachineId peer, Link& link);
  void run_loopback();
  void mark_dirty(MachineId peer);
  std::byte* append(MachineId peer, const wire::Header& header);
  bool is_local(Rank rank) const { return job_.machine_of[rank] == self_; }

  // local_ranks.cpp
  LocalRank& local(Rank rank) { return locals_[local_index_[rank]]; }
  bool control(LocalRank& rank, const wire::Record& record);
  int expose(Rank rank, const wire::Expose& window);
  void note(LocalRank& rank, wire::Milestone milestone);
  void revoke(const wire::Header& request, wire::EpochId epoch);
  void tell_targets(LocalRank& rank, wire::Condition condition);
  void tick_ranks();
  void announce_ends();
  void announce_progress();
  bool last_words_delivered(const PendingEnd& pending);

  // peers.cpp
  void machine_changed(MachineId machine, MachineState state) override;
  void rank_failed(const RankEnd& end) override;
  bool leased(Rank origin) override;
  void depend_on(Rank origin) override;
  void tick_peers();
  void give_up_when_allowed(MachineId machine);
  void reclaim_machine(MachineId machine, Cause cause);
  void tell_reach(MachineId machine);

  void send_datagram(MachineId to, Bytes payload) override { host_.send_datagram(to, payload); }
  void context_revoked(ContextId context) override { tell_all(wire::RevokeContext{context}); }
  void all_finalized() override { tell_all(wire::AllFinalized{}); }
  void dismiss_ranks() override { host_.dismiss_ranks(); }
  void job_ended(const Verdict& verdict) override { host_.job_ended(verdict); }
  void lock_event(const LockEvent& event) override { host_.lock_event(event); }

  template <wire::Plain Body>
  void tell(Rank rank, const Body& body) {
    wire::put(send(wire::header_for<Body>(rank, rank)), body);
  }
  template <wire::Plain Body>
  void tell_all(const Body& body) {
    for (const LocalRank& each : locals_) tell(each.rank, body);
  }

  const Job& job_;
  MachineId self_;
  Host& host_;
  Now now_;

  std::vector<Peer> peers_;
  std::vector<MachineId> linked_;
  std::vector<MachineId> dirty_;
  std::vector<MachineId> giving_up_;
  std::size_t backlog_ = 0;  // of all links, at the last tick
  bool expelled_ = false;

  std::vector<LocalRank> locals_;
  std::vector<std::uint32_t> local_index_;  // by rank
  LocalProgress progress_;
  std::vector<PendingEnd> unannounced_;
  std::vector<bool> failed_;                     // by rank, as local ranks have been told
  std::vector<std::pair<Rank, Time>> rumoured_;  // failed; their last words may be stuck

  Buffer loopback_;  // engine-to-engine records for this machine itself
  Buffer void_;      // takes records that have nowhere to go

  Server server_;
  Membership membership_;
};

}  // namespace tidelock::protocol
