// One machine's progress engine, and what it needs from whoever starts it.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/directory.hpp"
#include "base/fd.hpp"
#include "engine/net/session.hpp"
#include "engine/poller.hpp"
#include "protocol/attempt_host.hpp"
#include "protocol/checkpoint/host.hpp"
#include "protocol/observation.hpp"
#include "protocol/stop_state.hpp"
#include "wire/time_account.hpp"
#include "wire/traffic.hpp"
#include "wire/wait_notice.hpp"

namespace tidelock::engine {

struct Setup {
  Job job;
  MachineId self = 0;
  Session session;  // from the roll call; differs between jobs that share a key file
  Fd listener;      // TCP, bound and listening
  Fd datagrams;     // UDP, bound
  // Ranks and engines that share this host's cores, stand-in machines included.
  std::size_t host_processes = 0;
  // For each of this machine's planned slots, the processors that its rank is bound to, if any.
  std::vector<std::vector<int>> rank_processors;
  protocol::checkpoint::Disk* disk = nullptr;  // if the job has a checkpoint folder
  std::optional<protocol::Welcome> welcome;    // if this machine joins the running job
  protocol::AttemptHost* attempts = nullptr;   // if the job is an ensemble, or has teams
};

// The running engine, as its supervisor sees it.
class Engine {
 public:
  virtual Poller& poller() = 0;
  virtual const Directory& directory() const = 0;

  // A rank must inherit these descriptors, and get these NAME=VALUE settings.
  virtual std::vector<int> rank_descriptors() const = 0;
  virtual std::vector<std::string> rank_environment(Rank rank) const = 0;

  virtual void rank_stopped(Rank rank) = 0;
  virtual void rank_continued(Rank rank) = 0;
  // For the last rank, before its end: the ranks have left processes running.
  virtual void note_leftovers(Rank rank) = 0;
  // Before a rank's end: a SIGTERM, if there was one, may have made it leave work undone.
  virtual void doubt_end(Rank rank) = 0;
  // See protocol::Machine for these four.
  virtual void note_initial_handler() = 0;
  virtual void hold_end() = 0;
  virtual void release_end() = 0;
  virtual void note_lost_output() = 0;
  virtual void rank_ended(Rank rank, int wait_status) = 0;
  virtual bool rank_finalized(Rank rank) const = 0;
  // Of a rank whose program has ended: whether MPI_Finalize had returned in it.
  virtual bool rank_has_left(Rank rank) = 0;
  // Of the same, until rank_ended(): see wire::ExitRecord.
  virtual std::optional<int> recorded_status(Rank rank) = 0;

  // The machine is about to be ended, so no new rank should start here.
  virtual void close_slots() = 0;
  virtual bool is_job_running() = 0;  // it has not begun to end here
  virtual void abort_job(const protocol::Verdict& verdict) = 0;
  virtual void abort_world(WorldId world, const protocol::Verdict& verdict) = 0;
  // See protocol::Machine for these nine.
  virtual bool may_pass(WorldId world) = 0;
  virtual bool any_attempt_has_ranks() = 0;
  virtual void stop_teams() = 0;
  virtual bool is_moving(WorldId world) const = 0;
  virtual bool has_saved(WorldId world) const = 0;
  virtual void stop_attempt(WorldId world, protocol::AttemptCause cause,
                            const std::string& why) = 0;
  virtual void doom_attempt(WorldId world, const protocol::AttemptResult& why) = 0;
  virtual void doubt_attempt(WorldId world, const std::string& why) = 0;
  virtual void step_ended(WorldId world, const protocol::Verdict& verdict) = 0;
  // For a host that wants to join: see protocol::Membership::admit(). Once it has been added, one
  // of the other two must follow.
  virtual void admit(std::uint64_t token, const MachineEntry& entry, bool is_draining) = 0;
  virtual std::optional<protocol::Welcome> welcome(MachineId machine) = 0;
  virtual void disown(MachineId machine) = 0;
  virtual void note_replaced(MachineId machine) = 0;  // see Membership::announce_replaced()
  virtual const Key& run_name() const = 0;            // see Session

  virtual protocol::checkpoint::Pacer& pacer() = 0;
  // See protocol::Membership for these six.
  virtual void note_sigterm() = 0;
  virtual void order_stop(protocol::StopCause cause) = 0;
  virtual void finish_stop_stage(protocol::StopStage stage) = 0;
  virtual protocol::StopState stop_state() = 0;
  virtual bool world_saves(WorldId world) = 0;
  virtual bool may_have_copies() = 0;
  virtual bool has_finalized(WorldId world) const = 0;  // every rank of one that runs here
  virtual bool is_finishing() = 0;                      // see protocol::Machine
  // See wire::MachinePage and wire::Mailbox for these six.
  virtual void note_savers() = 0;
  virtual void seal_ranks() = 0;
  virtual void note_spared(Rank rank, bool is_spared) = 0;
  virtual bool has_ignored_sigterm(Rank rank) = 0;
  virtual bool is_deaf_to_sigterm(Rank rank) = 0;
  virtual bool is_idle(Rank rank) = 0;
  // Ranks that make State or Queue calls then ignore SIGTERM, and take no more tasks.
  virtual void note_saving_to_stop(bool is_saving) = 0;
  virtual std::size_t ranks_in_sigterm() = 0;  // that wait a moment for that
  virtual protocol::Snapshot snapshot() = 0;
  virtual protocol::MachineHealth health(MachineId machine) const = 0;
  virtual protocol::LinkLoad link_load() = 0;
  virtual void set_draining(MachineId machine, bool draining) = 0;
  virtual void announce_member_order(std::uint32_t member, std::uint32_t order) = 0;
  virtual const wire::WaitNotice& wait_notice(Rank rank) = 0;
  virtual const wire::TimeAccount* time_account(Rank rank) = 0;  // null if it has no mailbox
  virtual wire::Traffic<std::uint64_t> traffic() = 0;

 protected:
  ~Engine() = default;
};

// Starts and watches the machine's ranks, and speaks to the user. All calls come from the engine's
// thread, and none may block.
class Supervisor {
 public:
  virtual void start(Engine& engine) = 0;
  virtual void start_ranks() = 0;  // once, a moment later
  virtual void tick() = 0;         // about every 20 ms

  // The rank has called MPI_Init in process `pid`, which a wrapper script may have started.
  virtual void rank_attached(Rank rank, pid_t pid) = 0;
  // Ranks of later worlds. The engine itself ends one that it cannot have started.
  virtual void start_later_ranks(const std::vector<Rank>& /*ranks*/) {}
  virtual void cannot_start(Rank /*rank*/, const std::string& /*why*/) {}
  // The rank is evicted or called off, or wrote nonsense to its queue. It may have ended.
  virtual void kill_rank(Rank rank) = 0;
  // The job has failed, whatever machines that do not hear of it conclude.
  virtual void job_failed(const protocol::Verdict& /*flaw*/) {}
  // The job was aborted, and the ranks must end although the engine stays a while.
  virtual void dismiss_ranks() = 0;

  // News of the whole job, which every machine hears.
  virtual void machine_changed(MachineId machine, protocol::MachineState state) = 0;
  virtual void health_changed(MachineId /*machine*/, const protocol::MachineHealth& /*health*/) {}
  virtual void machine_added(MachineId machine, std::uint64_t token) = 0;
  virtual void machine_joined(MachineId machine) = 0;
  virtual void admission_refused(std::uint64_t token, const std::string& why) = 0;
  virtual void rank_failed(const protocol::RankEnd& end) = 0;
  virtual void world_started(WorldId /*world*/) {}
  virtual void world_ended(WorldId /*world*/) {}
  // A link to that machine is stuck although the machine lives, and this is what was seen of it.
  virtual void link_stuck(MachineId machine, const std::string& seen) = 0;
  // News of this machine's own ranks and targets.
  virtual void rank_aborted(Rank /*rank*/, const protocol::Verdict& /*verdict*/) {}
  virtual void lock_event(const protocol::LockEvent& event) = 0;
  // News of the checkpoints whose directories this machine keeps.
  virtual void checkpoint_event(const protocol::CheckpointEvent& event) = 0;

  // Takes over a connection whose first four bytes, still unread, are kAdminGreeting.
  virtual void admin_connected(Fd connection) = 0;

 protected:
  ~Supervisor() = default;
};

inline constexpr std::string_view kAdminGreeting = "TLad";

// The caller has blocked the signals that it handles, so the engine may start threads.
// Serves until the job ends. Ranks may still be running then, and the caller must end them.
protocol::Verdict run(Setup setup, Supervisor& supervisor);

}  // namespace tidelock::engine
