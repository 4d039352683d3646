// What one machine knows about the others and about the job as a whole. No I/O: it takes
// datagrams and time, and calls its host.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/directory.hpp"
#include "protocol/attempt.hpp"
#include "protocol/cluster/fellows.hpp"
#include "protocol/health/machine_health.hpp"
#include "protocol/mirror/placement.hpp"
#include "protocol/now.hpp"
#include "protocol/stop_state.hpp"
#include "wire/control.hpp"
#include "wire/revocation.hpp"

namespace tidelock::protocol {

namespace cluster {
class StakeCount;
}  // namespace cluster

// Machines whose link is stuck, the lower first.
using StuckPairs = std::set<std::pair<MachineId, MachineId>>;
// For each expelled machine, the live ones with which its links were stuck through its own fault.
using Accusers = std::map<MachineId, std::set<MachineId>>;

enum class MachineState : std::uint8_t {
  kLive,
  kUnreachable,  // silent for too long; may return
  kCutOff,       // given up for good by a side without a majority. It may be alive
  kCrashed,      // final: its own kernel said so
  kExpelled,     // final: a majority said so. May be said of this machine itself
  kRetired,      // final: it had no work left, and asked to go. That is no loss
};

inline bool is_final(MachineState state) { return state >= MachineState::kCrashed; }
// This machine never talks to that one again.
inline bool is_parted(MachineState state) { return state >= MachineState::kCutOff; }

// How a rank's process ended, if it had not left MPI_Finalize.
struct RankEnd {
  static constexpr std::uint32_t bit_of(MachineId machine) { return 1U << machine % 32; }

  Rank rank = 0;
  std::int32_t wait_status = 0;  // as from waitpid
  bool finalizing = false;
  std::uint32_t owed = 0;   // the bits of the machines that may lack some of its last records
  bool called_off = false;  // its world was, so it has done no work and is no loss
};

// The state of this machine's ranks of one world. Every field only ever moves away from its
// default.
struct LocalProgress {
  static constexpr std::int32_t kSaveUnwritten = -1;  // in place of an exit code
  static constexpr std::int32_t kOutputLost = -3;     // likewise

  bool initialized = false;     // some rank has called MPI_Init
  bool tolerant = false;        // some rank has set an error handler
  bool window_handler = false;  // on a window
  bool noticed = false;         // a survivor has had an MPIX_ error, or made a call for failures
  bool all_finalized = false;   // every rank has finalized or ended
  bool all_ended = false;       // every rank's process has ended
  bool any_survivor = false;    // some rank has finalized
  std::int32_t exit_code = 0;   // the first non-zero code with which a rank exited by itself
  bool communicates = false;    // some rank has begun a call that does
  WorldId world = kFirstWorld;
  bool leftovers = false;          // the ranks have ended, and left processes running
  bool writes_last_saves = false;  // to the checkpoint folder, since the job is about to end
  AttemptProgress attempt;
  bool holds_output = false;      // see Machine::hold_end(); this one comes and goes
  bool has_mpi_program = false;   // some rank has loaded the library, and so may call MPI_Init
  std::string unfinished_queue;   // one of which this machine is the host, at the job's end
  bool has_savers = false;        // some rank has made a State or Queue call
  bool may_be_cut_short = false;  // SIGTERM, if there was one, may be why some rank has ended
};

struct Verdict {
  int status = 0;               // for the launcher to exit with
  std::string reason;           // empty if the status is 0
  bool all_ended = false;       // every machine that is not final has seen its ranks to their end
  bool overtook_abort = false;  // an order to abort came when the job was already complete
  bool follows_death = false;   // a survivor's fatal error, so the death decides the status
  // The machines whose output the verdict does not vouch for, although their ranks have ended:
  // those left processes running, or the machine was lost afterwards.
  std::vector<MachineId> leftovers;
  bool is_whole = false;  // the program has done all its work, even if the job was being stopped
};

// All that one machine knows of a running attempt.
struct AttemptState {
  AttemptProgress progress;
  bool is_aborted = false;
  bool has_failed = false;         // so it can no longer be done
  bool may_be_cut_short = false;   // by a warning
  std::optional<Verdict> verdict;  // on its ranks so far, once no other machine is awaited
};

// What a family's ranks were told before a world joined it, other than failures.
struct EarlierNews {
  std::vector<wire::Revocation> revoked;
  std::vector<wire::RankNews> ranks;
};

// What still matters of all that the job has decided and heard, for a machine that has just been
// added to it.
struct Welcome {
  MachineId from = 0;
  std::vector<std::vector<std::byte>> parts;
};

// What a machine must be told before a connection proves the sender's crash to it. Zero says
// nothing.
struct LifelineWord {
  std::uint32_t seat_changes = 0;  // that many have set it aside
  std::uint32_t fence = 0;         // it must have this view: see mirror::Host::fence()
};

// A world for which slots are yet to be chosen.
struct WorldRequest {
  WorldStart start;
  std::set<MachineId> group;  // the machines of the living ranks that it will work with
};

class Membership {
 public:
  class Host {
   public:
    // Unreliable. The host authenticates datagrams and drops replayed ones.
    virtual void send_datagram(MachineId to, Bytes payload) = 0;
    // A final state means that all the machine's ranks have failed; rank_failed is not called.
    virtual void machine_changed(MachineId machine, MachineState state) = 0;
    virtual void health_changed(MachineId /*machine*/, const MachineHealth& /*health*/) {}
    // Each of these is called at most once for a value, on the announcing machine too.
    virtual void rank_failed(const RankEnd& end) = 0;
    virtual void death_unannounced(Rank /*rank*/) {}
    virtual void context_revoked(WorldId family, const wire::Revocation& revocation) = 0;
    virtual void rank_news(const wire::RankNews& news) = 0;
    // Every rank of the world has finalized or failed, or no majority is left to say so.
    virtual void all_finalized(WorldId world) = 0;
    // An abort or an exit code from before any cut-off. It fails the job even if a majority never
    // hears of it. Called at most once.
    virtual void job_failed(const Verdict& flaw) = 0;
    // The job was aborted, but the engine must stay to pass that on. Called at most once.
    virtual void dismiss_ranks() = 0;
    // The engine must now end its ranks and exit. Others no longer depend on it.
    virtual void job_ended(const Verdict& verdict) = 0;

    // Asks for join_round(), once the host has acted on every earlier call: see cluster::Rounds.
    virtual void round_due() {}

    // Comes before the directory counts the world's ranks. It may not call back.
    virtual void make_room_for_world(WorldId /*world*/) {}
    // Every machine is told of the same worlds and verdicts, in the same order, but a new one not
    // of those that are superseded. The world is in the directory already. `missed` is empty unless
    // it has ranks here.
    virtual void world_added(WorldId /*world*/, const EarlierNews& /*missed*/) {}
    virtual void world_ended(WorldId /*world*/, const Verdict& /*verdict*/) {}
    // Its ranks no longer matter. The host is to erase it from the directory, once it has acted on
    // every earlier call and holds nothing of them.
    virtual void world_superseded(WorldId /*world*/) {}
    // Comes before world_added() and world_ended(), for their view. Links must carry it ahead of
    // whatever names them. `machines` is how many there were before it.
    virtual void amendment_made(Bytes /*amendment*/, std::size_t /*machines*/) {}
    // Answers start_world() and request_world().
    virtual void world_refused(std::uint64_t /*token*/) {}
    // A later world was aborted, so its ranks here must be ended. Called at most once for each.
    virtual void dismiss_world(WorldId /*world*/) {}
    // One of this machine's ranks is to be killed. It may have ended already.
    virtual void rank_evicted(Rank /*rank*/) {}
    // Every machine is told of the same ones, in the same order, after amendment_made(). A new one
    // is not told of all earlier ones: see cluster::Chronicle. Whoever has `view` has this one.
    virtual void placed(const mirror::Placement& /*placement*/, std::uint32_t /*view*/) {}
    // All other machines have crashed, as it is about to be told, with placements that it lacks.
    // A machine that joins later is told so too, at the same point among the placements.
    virtual void views_lost() {}

    virtual bool has_folder() { return false; }  // for checkpoints
    // Or has teams. Every later world is then an attempt. An ensemble does not end by itself.
    virtual bool is_ensemble() const { return false; }
    virtual void attempt_changed(WorldId /*world*/) {}  // one that has ranks here may have
    virtual void attempt_ended(WorldId /*world*/, const AttemptResult& /*result*/) {}
    virtual void member_ordered(std::uint32_t /*member*/, std::uint32_t /*order*/) {}

    // Comes before the directory has that many. It may not call back.
    virtual void make_room_for_machines(std::size_t /*total*/) {}
    // Every machine is told of each. `token` is the one that admit() was given somewhere, or zero
    // in a welcome.
    virtual void machine_added(MachineId /*machine*/, std::uint64_t /*token*/) {}
    virtual void machine_joined(MachineId /*machine*/) {}
    // So are all before it, and so many returns: see cluster/establishing.cpp.
    virtual void machine_established(MachineId /*machine*/, std::uint32_t /*returns*/) {}
    // Likewise for all the failures that it has been told of, and so many changes of seats.
    virtual void write_off_failures(std::uint32_t /*seat_changes*/) {}
    // Asks for note_lists_rested(), if the stores have followed all that it has been told of.
    virtual void lists_questioned(std::uint32_t /*turnover*/) {}
    // That one of the directory's. It comes after amendment_made().
    virtual void seat_changed(std::uint32_t /*index*/) {}
    virtual void admission_refused(std::uint64_t /*token*/, const std::string& /*why*/) {}

   protected:
    ~Host() = default;
  };

  // Every `now` is running time, which leaves out the time that this engine was itself stopped.
  Membership(Directory& directory, MachineId self, Host& host, Time now);
  ~Membership();

  void receive(MachineId from, Bytes payload, Time now);
  // One that a link has carried. If this returns false, nothing after it there may be acted on.
  bool receive_amendment(MachineId from, Bytes amendment, Time now);
  void tick(Time now);              // about every 20 ms
  void woke(Time slept, Time now);  // `slept` has just been left out
  // The machine is silent only because its engine waits, so its time to expulsion begins anew.
  void excused(MachineId machine, Time now);
  void join_round(Time now);
  // Whether this machine's path is full, and whether either that or the other's is: see PathLoad.
  void set_path_full(bool is_full, Time now);
  bool is_behind_full_path(MachineId machine) const;
  bool is_any_path_full() const;

  MachineState state(MachineId machine) const;
  MachineHealth health(MachineId machine) const;
  // No rank is known to have set an error handler on a window, so an error there ends the job.
  bool is_patient() const;
  bool is_free(Place place) const;
  // A later world may yet do something that the job would wait for.
  bool has_later_work() const;
  bool is_running() const;  // the job has not begun to end here
  // Another machine may have left the job already, because that is over.
  bool may_be_over() const;
  // That machine has said that it has no more to do for the job.
  bool has_ended(MachineId machine) const;
  // This machine has been expelled, or has resigned.
  bool is_out() const;
  bool is_expelled() const;
  // For every tick: see cluster::Assurance.
  Time assured_until(Now now);
  bool any_attempt_has_ranks() const;
  std::optional<AttemptState> attempt_state(WorldId world) const;
  // By machine. The second gives them only if this is the lowest live one of a majority.
  std::vector<MachineOffer> offers() const;
  std::optional<std::vector<MachineOffer>> offers_if_leading() const;
  StopState stop_state() const;
  // Some rank that the world's ranks may exchange messages with has made a State or Queue call.
  bool world_saves(WorldId world) const;
  // Of checkpoints or mirrored windows, on this machine.
  bool may_have_copies() const;
  std::size_t news_kept() const;
  std::size_t amendments_kept() const;
  std::vector<wire::RankNews> news_on(std::uint64_t topic) const;
  // No heartbeat has lately brought word of that machine, so news may not reach it.
  bool lacks_gossip(MachineId machine, Time now) const;
  // Nothing, unless some machine is in doubt: see cluster::LastCopies.
  std::optional<cluster::StakeCount> count_stakes(Time now) const;
  StuckPairs stuck_pairs(Time now) const;
  Accusers accusers() const;
  // A few machines to keep an idle connection to, so that their kernels can confirm a crash.
  std::vector<MachineId> lifelines() const;
  // While a complaint names this machine: a few others, on which to try whether its streams work.
  std::vector<MachineId> witnesses() const;
  // Whether this machine must reset its connections to that one as it leaves. An orderly close
  // passes for a crash, which lets a machine that missed the job's end carry on without a majority.
  bool must_reset_on_leaving(MachineId machine) const;

  // Evidence from the stream to one machine.
  void stream_connected(MachineId machine, Time now);
  void round_trip_completed(MachineId machine, Time now);        // just now, on any link
  void stream_stalled(MachineId machine, Time since, Time now);  // repeated while it lasts
  void stream_recovered(MachineId machine, Time now);            // no link is stalled
  // From now on, crash_confirmed() of that machine counts only once this one has entered the view.
  void note_fence(MachineId machine, std::uint32_t view, Time now);
  void crash_confirmed(MachineId machine, Time now);
  // Full packets went to a witness and back in time, on so many new connections in a row.
  void trial_passed(std::uint64_t trials, Time now);

  // The host of a silent machine has been admitted again, so a majority expels that at once.
  void announce_replaced(MachineId machine, Time now);
  // With all that the lists here say. To be repeated for as long as count_stakes() gives one.
  void announce_stakes(cluster::StakeCount count, Time now);
  // For a rank whose own machine has not announced its failure in time.
  void pass_on_death(Rank rank, Time now);
  void announce_draining(MachineId machine, bool draining, Time now);
  void announce_member_order(std::uint32_t member, std::uint32_t order, Time now);
  void announce_slowness(const Slowness& slowness, Time now);  // of this machine

  // News from this machine's ranks, for every machine.
  void announce_rank_failed(const RankEnd& end, Time now);
  // The rank had left MPI_Finalize, so no other needs to know; but a signal may still fail the job.
  void announce_late_end(const RankEnd& end);
  // A rank that has noticed a failure has outlived the losses so far. Its progress must follow.
  void announce_survivor(WorldId world);
  // Frees the slot of such a rank, if anybody may want it before its world ends.
  void announce_left(Rank rank, Time now);
  // The news is sent before this returns.
  void announce_eviction(Rank rank, Time now);
  void announce_revoked(WorldId family, const wire::Revocation& revocation, Time now);
  // The same, but the news is sent before this returns, even within a burst.
  void announce_revoked_now(WorldId family, const wire::Revocation& revocation, Time now);
  void announce_rank_news(const wire::RankNews& news, Time now);
  void announce_abort(const Verdict& verdict, Time now);  // of the whole job
  // The same for the first world. Any other is aborted alone.
  void abort_world(WorldId world, const Verdict& verdict, Time now);
  // Ends an ensemble in which no attempt runs.
  void conclude(const Verdict& verdict, Time now);
  void announce_progress(const LocalProgress& progress, Time now);

  // Asks for a world on free slots, which are taken all or none. Unless the job ends first, either
  // a world with its token is added, or world_refused() is called. That is final, unless this
  // machine is out of the job or without a majority, or another asks with the same token.
  void start_world(const WorldStart& start, Time now);
  void start_worlds(const std::vector<WorldStart>& starts, Time now);  // in one ballot, if they fit
  // The same, but this chooses the slots, and chooses again for as long as rivals take them. It is
  // refused once there have been too few for timing::kSlotWait.
  void request_world(const WorldRequest& request, Time now);
  // Ends the token's world, now or when it starts, with a status of 0.
  void call_off_world(std::uint64_t token, Time now);
  // Before any other call, unless this machine joins. The teams' first attempts need no agreement.
  void start_teams(Time now);
  // Closes the slots, and lets the job end although not all teams are done.
  void stop_teams(Time now);
  // See cluster::Stop for these three.
  void note_sigterm(Time now);
  void order_stop(StopCause cause, Time now);
  void finish_stop_stage(StopStage stage, Time now);
  // No request will choose this machine any more.
  void close_slots(Time now);
  // A store here is in use, and may come to wait for an absent machine: see cluster/absences.cpp.
  void note_checkpoints(Time now);
  void note_lists_rested(std::uint32_t turnover, Time now);
  void note_fellows(const cluster::Fellows& fellows, Time now);
  void note_told_aside(std::uint32_t seat_changes, Time now);
  // These replace this machine's earlier wishes, though a ballot may still have one of those.
  void wish_placements(const std::vector<mirror::Placement>& placements, Time now);

  // Asks for a machine to be added. Unless the job ends first, that happens or is refused. A
  // refusal for want of a majority is not final. If no welcome can be delivered, call
  // crash_confirmed().
  void admit(std::uint64_t token, const MachineEntry& entry, bool is_draining, Time now);
  // Only for the machine that asked. From then on, a close of one of its connections may count as
  // its crash only where the new machine is known: see Views::is_quorum. There is none once this
  // machine is out, for it may then know of views whose changes it has not made.
  std::optional<Welcome> welcome(MachineId machine);
  // For the new machine: this before any other call, and the next once others can see it crash.
  void catch_up(const Welcome& welcome, Time now);
  void ask_to_join(Time now);
  // Whether this machine is draining, and has no checkpoint and no rank of the first world.
  void set_retiring(bool retiring);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidelock::protocol
