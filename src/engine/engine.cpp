// The engine: it joins the machine's protocol to real ranks, sockets and time. The thread that
// calls it runs the control plane, and starts the workers and the liveness thread.
#include "engine/engine.hpp"

#include <malloc.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/affinity.hpp"
#include "base/format.hpp"
#include "engine/liveness_thread.hpp"
#include "engine/local/arena.hpp"
#include "engine/local/copy_memory.hpp"
#include "engine/local/dynamic_memory.hpp"
#include "engine/local/exec_watch.hpp"
#include "engine/local/oom_scores.hpp"
#include "engine/net/streams.hpp"
#include "engine/workers/crew.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::engine {
namespace {

using protocol::Machine;
using protocol::MachineState;
using protocol::Verdict;

wire::Pacing pacing_for(const Directory& directory, std::size_t host_processes) {
  const std::size_t cores = allowed_processors().size();
  // On one host a wake-up is the slowest step of a lock's hand-over. Across hosts the network is.
  const bool one_host = host_processes >= directory.machines() + directory.ranks();
  const std::size_t host_ranks = host_processes - (one_host ? directory.machines() : 1);
  const bool crowded = host_ranks > cores;
  if (one_host) return {.crowded = crowded, .poll_for = 3ms};
  // On its only core, a machine that polls delays what it waits for.
  return {.crowded = crowded, .poll_for = crowded && cores == 1 ? 0us : 200us};
}

std::deque<RankPort> open_ports(const Directory& directory, MachineId self, const Arena& arena) {
  std::deque<RankPort> ports;
  for (Rank rank = 0; rank < directory.ranks(); ++rank) {
    if (directory.machine_of(rank) == self)
      ports.emplace_back(rank, arena.map_mailbox(directory.slot_of(rank)));
  }
  return ports;
}

Fd make_bell() { return Fd(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

class Loop final : public Engine, Machine::Host {
 public:
  Loop(Setup setup, Supervisor& supervisor);
  ~Loop() {
    if (disk_ != nullptr) disk_->leave_stores();
  }
  Verdict run();

  Poller& poller() override { return poller_; }
  std::vector<int> rank_descriptors() const override { return {arena_.fd(), bell_.get()}; }
  std::vector<std::string> rank_environment(Rank rank) const override {
    return {formatted("{}={}", wire::kRankVariable, rank),
            formatted("{}={}", wire::kArenaVariable, arena_.fd()),
            formatted("{}={}", wire::kBellVariable, bell_.get())};
  }
  void rank_stopped(Rank rank) override { machine_.rank_stopped(rank); }
  void rank_continued(Rank rank) override { machine_.rank_continued(rank); }
  void note_leftovers(Rank rank) override { machine_.note_leftovers(rank); }
  void rank_ended(Rank rank, int wait_status) override;
  bool rank_finalized(Rank rank) const override { return machine_.rank_finalized(rank); }
  void abort_job(const Verdict& verdict) override { machine_.abort_job(verdict); }
  protocol::Snapshot snapshot() override { return machine_.snapshot(); }
  protocol::MachineHealth health(MachineId id) const override { return machine_.health(id); }
  void set_draining(MachineId id, bool draining) override { machine_.set_draining(id, draining); }
  const wire::WaitNotice& wait_notice(Rank rank) override { return local(rank).wait_notice(); }

 private:
  protocol::Outbox& outbox(Rank rank) override { return local(rank); }
  std::byte* deliver(Rank rank, std::size_t bytes) override { return local(rank).deliver(bytes); }
  void publish(Rank rank) override { local(rank).publish(); }
  void chores_waiting() override { crew_.rouse(); }
  std::unique_ptr<protocol::Memory> open_memory(Rank rank, const wire::Expose& window) override;
  protocol::checkpoint::Block allocate(std::size_t bytes) override {
    return allocate_for_copies(bytes);
  }
  protocol::checkpoint::Disk* disk() override { return disk_; }
  void rank_attached(Rank rank, std::int64_t pid) override;
  void send_datagram(MachineId to, Bytes payload) override { datagrams_.send(to, payload); }
  void errands_waiting() override { eventfd_write(errand_bell_.get(), 1); }
  Time read_clock() const override { return tidelock::read_clock(); }
  void prepare_world(WorldId /*world*/) override { arena_.add_ranks(directory_); }

  void write_fate(Rank rank, wire::Fate fate, std::uint32_t number) override {
    arena_.write_fate(rank, fate, number);
  }
  void machine_changed(MachineId machine, MachineState state) override;
  void health_changed(MachineId machine, const protocol::MachineHealth& health) override;
  void rank_failed(const protocol::RankEnd& end) override { supervisor_.rank_failed(end); }
  void lock_event(const protocol::LockEvent& event) override { supervisor_.lock_event(event); }
  void checkpoint_event(const protocol::CheckpointEvent& event) override {
    supervisor_.checkpoint_event(event);
  }
  void job_failed(const Verdict& flaw) override { supervisor_.job_failed(flaw); }
  void dismiss_ranks() override { supervisor_.dismiss_ranks(); }
  void job_ended(const Verdict& verdict) override { verdict_ = verdict; }

  RankPort& local(Rank rank) { return locals_[number_of(directory_.slot_of(rank))]; }
  void start_ranks_if_watched();
  void tick();

  const Job job_;
  Directory directory_{job_};
  MachineId self_;
  Supervisor& supervisor_;
  protocol::checkpoint::Disk* disk_;
  wire::Pacing pacing_;
  std::vector<Placement> placements_;
  Poller poller_;
  Arena arena_;
  Fd bell_ = make_bell();  // for the worker that listens
  Fd errand_bell_ = make_bell();
  std::deque<RankPort> locals_;  // by slot
  std::atomic<Time> turn_at_{};
  OomScores oom_scores_;
  ExecWatch exec_watch_;
  Time trim_at_ = read_clock() + timing::kTrimHeapEvery;
  std::optional<Verdict> verdict_;
  bool ranks_started_ = false;
  DatagramSocket datagrams_;
  TcpTransport transport_;
  Gates gates_;                  // outlives the machine, which borrows them
  Exposures exposures_{arena_};  // likewise
  Machine machine_;
  Streams streams_;
  Crew crew_;
};

Loop::Loop(Setup setup, Supervisor& supervisor)
    : job_(std::move(setup.job)),
      self_(setup.self),
      supervisor_(supervisor),
      disk_(setup.disk),
      pacing_(pacing_for(directory_, setup.host_processes)),
      placements_(place_workers(setup.rank_processors, pacing_.crowded)),
      arena_(directory_, setup.self, pacing_),
      locals_(open_ports(directory_, setup.self, arena_)),
      datagrams_(std::move(setup.datagrams), directory_, setup.self, setup.session),
      transport_(
          directory_,
          {directory_, setup.self, setup.session.key(), datagrams_.bound_ip(), placements_.size()},
          [this](LinkId link) { machine_.post([=, this] { streams_.care_for(link); }); }),
      gates_(arena_, locals_),
      machine_(directory_, setup.self, placements_.size(), *this, transport_),
      streams_(poller_, std::move(setup.listener), directory_, setup.self, setup.session.key(),
               machine_, transport_,
               [this](Fd socket) { supervisor_.admin_connected(std::move(socket)); }),
      crew_({machine_.data(), machine_.clock(), transport_, locals_, arena_.page(), bell_.get()},
            placements_) {
  poller_.watch(errand_bell_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {});
}

Verdict Loop::run() {
  crew_.start();
  const LivenessThread liveness(machine_, datagrams_,
                                [this] { return std::min(turn_at_.load(), crew_.last_turn()); });
  streams_.tick();
  supervisor_.start(*this);
  Time next_tick = read_clock();
  while (!verdict_) {
    turn_at_ = machine_.clock().now().running;
    if (!ranks_started_) start_ranks_if_watched();
    if (poller_.wait(std::max<Time>(next_tick - read_clock(), 0s))) poller_.dispatch();
    if (const Time now = read_clock(); now >= next_tick) {
      next_tick = now + timing::kTick;
      tick();
    }
    machine_.settle();
  }
  crew_.stop();
  return *verdict_;
}

// Until there is a lifeline, a crash of this machine would pass for silence.
void Loop::start_ranks_if_watched() {
  ranks_started_ = directory_.machines() == 1 || streams_.has_had_lifeline() ||
                   machine_.clock().now().running >= timing::kLongestLifelineWait;
  if (ranks_started_) supervisor_.start_ranks();
}

void Loop::tick() {
  RankPort* const replaced = exec_watch_.tick(locals_);
  if (replaced != nullptr && !machine_.rank_finalized(replaced->rank())) replaced->denounce();
  for (RankPort& each : locals_) {
    if (each.corrupted() && !std::exchange(each.denounced, true)) {
      supervisor_.rank_corrupted(each.rank());
    }
  }
  machine_.tick();
  streams_.tick();
  supervisor_.tick();
  oom_scores_.tick(locals_);
  // What was queued for the dead, or for a rank that was paused, has been freed, but the allocator
  // would keep it.
  if (read_clock() >= trim_at_) {
    trim_at_ = read_clock() + timing::kTrimHeapEvery;
    malloc_trim(0);
  }
}

std::unique_ptr<protocol::Memory> Loop::open_memory(Rank rank, const wire::Expose& window) {
  local(rank).mark = window.mark;
  std::unique_ptr<protocol::Memory> memory;
  if (window.backing == wire::Backing::kArena) {
    memory = std::make_unique<ArenaMemory>(gates_, exposures_, arena_, oom_scores_, rank, window);
  } else if (window.backing == wire::Backing::kDynamic) {
    memory = std::make_unique<DynamicMemory>(
        gates_, exposures_, local(rank), window.mark,
        arena_.map(window.place, sizeof(wire::RegionLog), Mapping::Use::kNeeded));
  } else {
    memory = std::make_unique<ProcessMemory>(gates_, exposures_, local(rank), window.mark,
                                             window.place, window.size);
  }
  memory->on_written = [&port = local(rank), id = window.window] { port.written(id); };
  return memory;
}

void Loop::rank_attached(Rank rank, std::int64_t pid) {
  local(rank).pid =
      pid != 0 ? static_cast<pid_t>(pid) : arena_.process_of(directory_.slot_of(rank));
  if (local(rank).pid == 0) return;
  machine_.post([=, this] { supervisor_.rank_attached(rank, local(rank).pid); });
}

void Loop::rank_ended(Rank rank, int wait_status) {
  machine_.rank_ended(rank, wait_status);
  arena_.scrap(directory_.slot_of(rank));
  trim_at_ = read_clock() + timing::kTrimAfterDeath;
}

void Loop::machine_changed(MachineId machine, MachineState state) {
  if (is_parted(state)) streams_.drop(machine);
  if (is_parted(state)) trim_at_ = read_clock() + timing::kTrimAfterDeath;
  supervisor_.machine_changed(machine, state);
  if (state != MachineState::kUnreachable) return;
  if (const auto seen = streams_.describe_stall(machine)) supervisor_.link_stuck(machine, *seen);
}

void Loop::health_changed(MachineId machine, const protocol::MachineHealth& health) {
  if (arena_.page().health.at(machine).exchange(health.summary()) != health.summary()) {
    for (RankPort& each : locals_) each.end_watches();
  }
  supervisor_.health_changed(machine, health);
}

}  // namespace

Verdict run(Setup setup, Supervisor& supervisor) {
  // Frames come and go by the megabyte. Giving their memory back each time costs page faults.
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
  mallopt(M_ARENA_MAX, 1);  // a heap for each thread would keep what any had ever needed
  return Loop(std::move(setup), supervisor).run();
}

}  // namespace tidelock::engine
