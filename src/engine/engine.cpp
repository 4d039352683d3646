// The engine: it joins the machine's protocol to real ranks, sockets and time. The thread that
// calls it runs the control plane, and starts the workers and the liveness thread.
#include "engine/engine.hpp"

#include <malloc.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include "base/affinity.hpp"
#include "base/format.hpp"
#include "base/memory_limits.hpp"
#include "engine/liveness_thread.hpp"
#include "engine/local/arena.hpp"
#include "engine/local/copy_memory.hpp"
#include "engine/local/core_meter.hpp"
#include "engine/local/dynamic_memory.hpp"
#include "engine/local/early_sockets.hpp"
#include "engine/local/exec_watch.hpp"
#include "engine/local/oom_scores.hpp"
#include "engine/local/shared_blocks.hpp"
#include "engine/net/streams.hpp"
#include "engine/workers/crew.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/pacer.hpp"

namespace tidelock::engine {
namespace {

using protocol::Machine;
using protocol::MachineState;
using protocol::Verdict;

// An ensemble starts with none, and fills its slots.
std::size_t expected_ranks(const Directory& directory) {
  std::size_t slots = 0;
  for (MachineId id = 0; id < directory.machines(); ++id) slots += directory.machine(id).slots;
  const std::size_t first = std::max(directory.ranks(), directory.start().teams.machine_of.size());
  return first > 0 ? first : slots;
}

wire::Pacing pacing_for(const Directory& directory, std::size_t host_processes) {
  const std::size_t cores = allowed_processors().size();
  // On one host a wake-up is the slowest step of a lock's hand-over. Across hosts the network is.
  const bool one_host = host_processes >= directory.machines() + expected_ranks(directory);
  const std::size_t host_ranks = host_processes - (one_host ? directory.machines() : 1);
  const bool crowded = host_ranks > cores;
  if (one_host) return {.crowded = crowded, .poll_for = 3ms};
  const bool is_sparse = host_ranks < Rounds::kLeastRanks * cores;
  // On its only core, a machine that polls delays what it waits for.
  if (crowded && cores == 1)
    return {.crowded = true, .has_one_core = true, .takes_late_unlocks = is_sparse};
  return {.crowded = crowded, .takes_late_unlocks = is_sparse, .poll_for = 200us};
}

// Of a rank that has no port.
class EmptyOutbox final : public protocol::Outbox {
  wire::Record refresh() override { return {}; }
  wire::Record pop(const wire::Record& /*read*/) override { return {}; }
  void release() override {}
  void close() override {}
  void condemn() override {}
  void warn_of_revocation() override {}
  std::uint64_t position() const override { return 0; }
  wire::IntentSlot& intent_slot(std::size_t /*index*/) override { return slot_; }

  wire::IntentSlot slot_{};
};

Fd make_bell() { return Fd(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

class Loop final : public Engine, Machine::Host {
 public:
  Loop(Setup setup, Supervisor& supervisor);
  ~Loop() {
    if (disk_ != nullptr) disk_->leave_stores();
  }
  Verdict run();

  Poller& poller() override { return poller_; }
  const Directory& directory() const override { return directory_; }
  std::vector<int> rank_descriptors() const override { return {arena_.fd(), bell_.get()}; }
  std::vector<std::string> rank_environment(Rank rank) const override {
    return {formatted("{}={}", wire::kRankVariable, rank),
            formatted("{}={}", wire::kArenaVariable, arena_.fd()),
            formatted("{}={}", wire::kBellVariable, bell_.get())};
  }
  void rank_stopped(Rank rank) override { machine_.rank_stopped(rank); }
  void rank_continued(Rank rank) override { machine_.rank_continued(rank); }
  void note_leftovers(Rank rank) override { machine_.note_leftovers(rank); }
  void doubt_end(Rank rank) override { machine_.doubt_end(rank); }
  void note_initial_handler() override { machine_.note_initial_handler(); }
  void hold_end() override { machine_.hold_end(); }
  void release_end() override { machine_.release_end(); }
  void note_lost_output() override { machine_.note_lost_output(); }
  void rank_ended(Rank rank, int wait_status) override;
  bool rank_finalized(Rank rank) const override { return machine_.rank_finalized(rank); }
  bool rank_has_left(Rank rank) override { return machine_.rank_has_left(rank); }
  std::optional<int> recorded_status(Rank rank) override { return local(rank).recorded_status(); }
  void close_slots() override { machine_.close_slots(); }
  bool is_job_running() override {
    return machine_.ask_membership(std::mem_fn(&protocol::Membership::is_running));
  }
  void abort_job(const Verdict& verdict) override { machine_.abort_job(verdict); }
  void abort_world(WorldId id, const Verdict& verdict) override {
    machine_.abort_world(id, verdict);
  }
  void stop_attempt(WorldId id, protocol::AttemptCause cause, const std::string& why) override {
    machine_.stop_attempt(id, cause, why);
  }
  void doom_attempt(WorldId id, const protocol::AttemptResult& why) override {
    machine_.doom_attempt(id, why);
  }
  bool may_pass(WorldId id) override { return machine_.may_pass(id); }
  bool any_attempt_has_ranks() override { return machine_.any_attempt_has_ranks(); }
  bool is_moving(WorldId id) const override { return machine_.is_moving(id); }
  bool has_saved(WorldId id) const override { return machine_.has_saved(id); }
  void stop_teams() override { machine_.stop_teams(); }
  void doubt_attempt(WorldId id, const std::string& why) override {
    machine_.doubt_attempt(id, why);
  }
  void step_ended(WorldId id, const Verdict& verdict) override { machine_.step_ended(id, verdict); }
  void admit(std::uint64_t token, const MachineEntry& entry, bool is_draining) override {
    machine_.admit(token, entry, is_draining);
  }
  std::optional<protocol::Welcome> welcome(MachineId machine) override {
    streams_.renew_lifelines();
    return machine_.welcome(machine);
  }
  void set_aside(MachineId id, const std::optional<protocol::LifelineWord>& word) override {
    streams_.set_aside(id, word);
  }
  void seated_again(MachineId id) override { streams_.seated_again(id); }
  void fence(std::uint32_t view) override { streams_.fence(view); }
  void write_assurance(Time until, bool is_last) override {
    arena_.page().assurance.until = until;
    arena_.page().assurance.is_last = is_last;
  }
  void disown(MachineId machine) override { machine_.crash_confirmed(machine); }
  void note_replaced(MachineId machine) override { machine_.note_replaced(machine); }
  const Key& run_name() const override { return run_name_; }
  protocol::checkpoint::Pacer& pacer() override { return machine_.pacer(); }
  void note_sigterm() override { machine_.note_sigterm(); }
  void order_stop(protocol::StopCause cause) override { machine_.order_stop(cause); }
  void finish_stop_stage(protocol::StopStage stage) override { machine_.finish_stop_stage(stage); }
  protocol::StopState stop_state() override {
    return machine_.ask_membership(std::mem_fn(&protocol::Membership::stop_state));
  }
  bool world_saves(WorldId id) override {
    return machine_.ask_membership([id](const auto& all) { return all.world_saves(id); });
  }
  bool may_have_copies() override {
    return machine_.ask_membership(std::mem_fn(&protocol::Membership::may_have_copies));
  }
  bool has_finalized(WorldId id) const override { return machine_.has_finalized(id); }
  bool is_finishing() override { return machine_.is_finishing(); }
  void note_savers() override { arena_.page().has_savers = true; }
  void seal_ranks() override { arena_.page().is_sealed = true; }
  void note_spared(Rank rank, bool is_spared) override {
    if (RankPort* port = ports_.find(rank)) port->note_spared(is_spared);
  }
  bool is_deaf_to_sigterm(Rank rank) override {
    return ports_.find(rank) != nullptr && local(rank).is_deaf_to_sigterm();
  }
  bool is_idle(Rank rank) override { return ports_.find(rank) == nullptr || local(rank).is_idle(); }
  bool has_ignored_sigterm(Rank rank) override {
    return ports_.find(rank) != nullptr && local(rank).has_ignored_sigterm();
  }
  void note_saving_to_stop(bool is_saving) override {
    arena_.page().is_saving_to_stop = is_saving;
    if (!is_saving) machine_.pacer().call_off_stop();
  }
  std::size_t ranks_in_sigterm() override { return arena_.page().ranks_in_sigterm; }
  protocol::Snapshot snapshot() override { return machine_.snapshot(); }
  protocol::MachineHealth health(MachineId id) const override { return machine_.health(id); }
  protocol::LinkLoad link_load() override { return machine_.link_load(); }
  void set_draining(MachineId id, bool draining) override { machine_.set_draining(id, draining); }
  void announce_member_order(std::uint32_t member, std::uint32_t order) override {
    machine_.announce_member_order(member, order);
  }
  const wire::WaitNotice& wait_notice(Rank rank) override { return local(rank).wait_notice(); }
  const wire::TimeAccount* time_account(Rank rank) override {
    return ports_.find(rank) != nullptr ? &local(rank).time_account() : nullptr;
  }
  wire::Traffic<std::uint64_t> traffic() override { return ports_.traffic(); }

 private:
  std::vector<Rank> dying_ranks() override { return ports_.dying_ranks(); }
  protocol::Outbox& outbox(Rank rank) override {
    protocol::Outbox* port = ports_.find(rank);
    return port != nullptr ? *port : no_outbox_;
  }
  std::byte* deliver(Rank rank, std::size_t bytes) override;
  void publish(Rank rank) override {
    if (RankPort* port = ports_.find(rank)) port->publish();
  }
  void chores_waiting() override { crew_.rouse(); }
  void end_logged() override { ++arena_.page().early.ends_logged; }
  void parting_from(MachineId id) override { early_sockets_.part_from(id, machine_.data()); }
  std::unique_ptr<protocol::Memory> open_memory(Rank rank, const wire::Expose& window) override;
  protocol::checkpoint::Block allocate(std::size_t bytes) override {
    return allocate_for_copies(bytes);
  }
  bool has_room_for(std::size_t bytes) override { return has_room_for_copies(bytes); }
  bool machine_has_room_for(std::size_t bytes) override { return has_room_beside_others(bytes); }
  protocol::checkpoint::Disk* disk() override { return disk_; }
  protocol::AttemptHost* attempts() override { return attempts_; }
  void rank_attached(Rank rank, std::int64_t pid) override;
  void send_datagram(MachineId to, Bytes payload) override { datagrams_.send(to, payload); }
  void errands_waiting() override { eventfd_write(errand_bell_.get(), 1); }
  Time read_clock() const override { return tidelock::read_clock(); }
  void prepare_world(WorldId /*world*/) override { ports_.add_ranks(); }

  void write_fate(Rank rank, wire::Fate fate, std::uint32_t number) override {
    arena_.write_fate(rank, fate, number);
  }
  void write_world_fate(WorldId world, wire::WorldFate fate) override {
    arena_.write_world_fate(directory_.world(world), fate);
  }
  bool has_let_go(Rank first, Rank end) override { return !ports_.has_ports(first, end); }
  void erase_ranks(const Erasure& erased) override { ports_.erase_ranks(erased); }
  void write_team(std::uint32_t team, wire::TeamState state) override {
    arena_.write_team(team, state);
  }
  void machine_changed(MachineId machine, MachineState state) override;
  void health_changed(MachineId machine, const protocol::MachineHealth& health) override;
  void machine_added(MachineId machine, std::uint64_t token) override {
    supervisor_.machine_added(machine, token);
  }
  void machine_joined(MachineId machine) override {
    count_slots();
    supervisor_.machine_joined(machine);
  }
  void admission_refused(std::uint64_t token, const std::string& why) override {
    supervisor_.admission_refused(token, why);
  }
  protocol::health::CoreReading read_cores() override;
  void await_idleness(Rank rank, bool is_awaited) override {
    if (RankPort* port = ports_.find(rank)) port->await_idleness(is_awaited);
  }
  std::int64_t step_of(Rank rank) override {
    const wire::TimeAccount* account = time_account(rank);
    return account != nullptr ? account->step.load() : 0;
  }
  void rank_failed(const protocol::RankEnd& end) override { supervisor_.rank_failed(end); }
  bool has_mpi_program() override { return arena_.page().has_mpi_program; }
  void rank_aborted(Rank rank, const Verdict& why) override { supervisor_.rank_aborted(rank, why); }
  void lock_event(const protocol::LockEvent& event) override { supervisor_.lock_event(event); }
  void checkpoint_event(const protocol::CheckpointEvent& event) override {
    supervisor_.checkpoint_event(event);
  }
  void job_failed(const Verdict& flaw) override { supervisor_.job_failed(flaw); }
  void dismiss_ranks() override { supervisor_.dismiss_ranks(); }
  void job_ended(const Verdict& verdict) override { verdict_ = verdict; }
  void world_started(WorldId world) override;
  void dismiss_world(WorldId world) override {
    for (const Rank rank : directory_.ranks_of(world, self_)) kill_rank(rank);
  }
  void world_ended(WorldId world, const Verdict& /*verdict*/) override {
    for (const auto& [slot, heap] : heaps_of_attempts_[world]) arena_.scrap_heap_end(slot, heap);
    heaps_of_attempts_.erase(world);
    supervisor_.world_ended(world);
  }
  void kill_rank(Rank rank) override;

  RankPort& local(Rank rank) { return *ports_.find(rank); }  // which is running
  void start_ranks_if_watched();
  void start_later_ranks();
  void count_slots();
  void trim_after_death();
  void tick();

  const Job job_;
  Directory directory_{job_};
  MachineId self_;
  const Key run_name_;
  Supervisor& supervisor_;
  protocol::checkpoint::Disk* disk_;
  protocol::AttemptHost* attempts_;
  wire::Pacing pacing_;
  std::vector<Placement> placements_;
  Poller poller_;
  Arena arena_;
  Fd bell_ = make_bell();  // for the worker that listens
  Fd errand_bell_ = make_bell();
  Ports ports_{directory_, self_, arena_};
  EmptyOutbox no_outbox_;
  std::map<Rank, bool> unstarted_;  // later ranks, and whether each is still wanted
  std::atomic<Time> turn_at_{};
  OomScores oom_scores_;
  ExecWatch exec_watch_;
  CoreMeter core_meter_;
  Time trim_at_ = read_clock() + timing::kTrimHeapEvery;
  Time last_trim_for_deaths_{};
  std::map<WorldId, std::vector<std::pair<SlotId, std::uint64_t>>> heaps_of_attempts_;
  std::optional<Verdict> verdict_;
  bool ranks_started_ = false;
  DatagramSocket datagrams_;
  EarlySockets early_sockets_;
  TcpTransport transport_;
  Gates gates_;                  // outlives the machine, which borrows them
  Exposures exposures_{arena_};  // likewise
  SharedBlocks shared_blocks_;   // likewise
  Machine machine_;
  Streams streams_;
  Crew crew_;
};

Loop::Loop(Setup setup, Supervisor& supervisor)
    : job_(std::move(setup.job)),
      self_(setup.self),
      run_name_(setup.session.run),
      supervisor_(supervisor),
      disk_(setup.disk),
      attempts_(setup.attempts),
      pacing_(pacing_for(directory_, setup.host_processes)),
      placements_(place_workers(setup.rank_processors, pacing_.crowded)),
      arena_(directory_, setup.self, pacing_),
      datagrams_(std::move(setup.datagrams), directory_, setup.self, setup.session,
                 [this] {
                   return machine_.ask_membership(std::mem_fn(&protocol::Membership::may_be_over));
                 }),
      early_sockets_(arena_.page().early, setup.session.key(), datagrams_.bound_ip(),
                     directory_.machine(self_).address.ip),
      transport_(
          directory_,
          {directory_, setup.self, setup.session.key(), datagrams_.bound_ip(), placements_.size()},
          [this](LinkId link) { machine_.post([=, this] { streams_.care_for(link); }); }),
      gates_(arena_, ports_),
      machine_(directory_, setup.self, placements_.size(), *this, transport_),
      streams_(poller_, std::move(setup.listener), directory_, setup.self, setup.session.key(),
               machine_, transport_,
               [this](Fd socket) { supervisor_.admin_connected(std::move(socket)); }),
      crew_({machine_.data(), machine_.clock(), transport_, ports_, arena_.page(), bell_.get()},
            placements_) {
  poller_.watch(errand_bell_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {});
  if (disk_ != nullptr) arena_.page().folder_job = disk_->job;
  machine_.lease_clock().show_in(arena_.page().early.lease_offset);
  machine_.lease_clock().keep_latest_stamp_in(arena_.page().latest_stamp);
  if (setup.welcome) machine_.take_welcome(*setup.welcome);
  count_slots();
}

Verdict Loop::run() {
  crew_.start();
  const LivenessThread liveness(machine_, datagrams_,
                                [this] { return std::min(turn_at_.load(), crew_.last_turn()); });
  streams_.tick();
  supervisor_.start(*this);
  machine_.settle();  // a new machine acts on its welcome before it accepts any link
  Time next_tick = read_clock();
  while (!verdict_) {
    turn_at_ = machine_.clock().now().running;
    if (!ranks_started_) start_ranks_if_watched();
    if (poller_.wait(std::max<Time>(next_tick - read_clock(), 0s))) poller_.dispatch();
    if (const Time now = read_clock(); now >= next_tick) {
      core_meter_.overslept(now - next_tick);
      next_tick = now + timing::kTick;
      tick();
    }
    machine_.settle();
    if (ranks_started_ && !unstarted_.empty()) start_later_ranks();
  }
  supervisor_.tick();  // a whole stop may have passed since the last
  crew_.stop();
  return *verdict_;
}

// Until there is a lifeline, a crash of this machine would pass for silence.
void Loop::start_ranks_if_watched() {
  ranks_started_ = directory_.machines() == 1 || streams_.has_had_lifeline() ||
                   machine_.clock().now().running >= timing::kLongestLifelineWait;
  if (ranks_started_) supervisor_.start_ranks();
  if (ranks_started_ && !directory_.has_joined(self_)) machine_.ask_to_join();
}

void Loop::world_started(WorldId world) {
  supervisor_.world_started(world);
  for (const Rank rank : directory_.ranks_of(world, self_)) unstarted_[rank] = true;
}

// A rank waits until the memory of the one before it in its slot is free.
void Loop::start_later_ranks() {
  std::vector<Rank> ready;
  std::vector<Rank> unwanted;
  std::vector<Rank> without_port;
  std::erase_if(unstarted_, [&](const auto& entry) {
    const auto [rank, is_wanted] = entry;
    if (!arena_.is_scrapped(directory_.slot_of(rank))) return false;
    (!is_wanted ? unwanted : ports_.find(rank) != nullptr ? ready : without_port).push_back(rank);
    return true;
  });
  for (const Rank rank : ready) crew_.assign(local(rank));
  supervisor_.start_later_ranks(ready);
  for (const Rank rank : unwanted) rank_ended(rank, W_EXITCODE(0, SIGKILL));
  for (const Rank rank : without_port) {
    supervisor_.cannot_start(rank, "there is no memory for its mailbox" + memory_limits());
    rank_ended(rank, W_EXITCODE(1, 0));
  }
  machine_.settle();
}

void Loop::kill_rank(Rank rank) {
  if (const auto found = unstarted_.find(rank); found != unstarted_.end()) {
    found->second = false;
  } else {
    supervisor_.kill_rank(rank);
  }
}

void Loop::count_slots() {
  std::uint32_t slots = 0;
  for (MachineId id = 0; id < directory_.machines(); ++id) {
    if (directory_.has_joined(id) && !is_final(machine_.state(id)))
      slots += directory_.machine(id).slots;
  }
  arena_.page().slots = slots;
}

std::byte* Loop::deliver(Rank rank, std::size_t bytes) {
  if (RankPort* port = ports_.find(rank)) [[likely]] {
    return port->deliver(bytes);
  }
  thread_local std::vector<std::byte> unread;
  unread.resize(bytes);
  return unread.data();
}

void Loop::tick() {
  RankPort* const replaced = exec_watch_.tick(ports_.slots());
  if (replaced != nullptr && !machine_.rank_finalized(replaced->rank())) replaced->denounce();
  for (const Ports::Slot& slot : ports_.slots()) {
    RankPort* each = slot.port;
    if (each != nullptr && each->corrupted() && !std::exchange(each->denounced, true)) {
      supervisor_.kill_rank(each->rank());
    }
  }
  machine_.tick();
  streams_.tick();
  supervisor_.tick();
  early_sockets_.tick(ports_);
  oom_scores_.tick(ports_.slots());
  if (crew_.is_round_over()) {
    ports_.free_hidden();
    machine_.data().ranks().free_hidden();
    const bool has_hidden = machine_.data().ranks().hide_ended(machine_.turn());
    if (ports_.hide_ended() || has_hidden) crew_.begin_round();
  }
  // What was queued for the dead, or for a rank that was paused, has been freed, but the allocator
  // would keep it.
  if (read_clock() >= trim_at_) {
    trim_at_ = last_trim_for_deaths_ > trim_at_ ? last_trim_for_deaths_
                                                : read_clock() + timing::kTrimHeapEvery;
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
        gates_, exposures_, local(rank), window,
        arena_.map(window.place, sizeof(wire::RegionLog), Mapping::Use::kNeeded));
  } else {
    memory = std::make_unique<ProcessMemory>(gates_, exposures_, local(rank), window, window.place,
                                             window.size);
  }
  if (window.block.bytes != 0) {
    arena_.check_in_heaps(window.block.offset, window.block.bytes);
    memory->claim = shared_blocks_.join(rank, window.block);
  }
  memory->on_written = std::bind_front(&RankPort::written, &local(rank), window.window);
  return memory;
}

void Loop::rank_attached(Rank rank, std::int64_t pid) {
  local(rank).pid = pid != 0 ? static_cast<pid_t>(pid) : arena_.process_of(local(rank).offset());
  if (local(rank).pid == 0) return;
  machine_.post(
      [this, rank, known = local(rank).pid.load()] { supervisor_.rank_attached(rank, known); });
}

void Loop::rank_ended(Rank rank, int wait_status) {
  const SlotId slot = directory_.slot_of(rank);
  const std::uint64_t heap = arena_.heap_of(slot);  // before the slot can pass on
  const RankPort* port = ports_.find(rank);
  if (attempts_ != nullptr) heaps_of_attempts_[directory_.world_of(rank)].emplace_back(slot, heap);
  std::vector<wire::SharedBlock> abandoned;
  if (port != nullptr && !port->has_forked_with_shared())
    abandoned = shared_blocks_.rank_ended(rank);
  machine_.rank_ended(rank, wait_status);
  gates_.vacate(slot);
  for (const wire::SharedBlock& block : abandoned) arena_.scrap(block);
  arena_.scrap_heap(slot, heap);
  ports_.rank_ended(rank);
  trim_after_death();
}

// Deaths that follow each other closely must not put it off for ever.
void Loop::trim_after_death() {
  last_trim_for_deaths_ = read_clock() + timing::kTrimAfterDeath;
  trim_at_ = std::min(trim_at_, last_trim_for_deaths_);
}

void Loop::machine_changed(MachineId machine, MachineState state) {
  if (is_parted(state)) streams_.drop(machine);
  if (is_parted(state)) trim_after_death();
  count_slots();
  supervisor_.machine_changed(machine, state);
  if (state != MachineState::kUnreachable) return;
  if (const auto seen = streams_.describe_stall(machine)) supervisor_.link_stuck(machine, *seen);
}

protocol::health::CoreReading Loop::read_cores() {
  std::vector<pid_t> ranks;
  for (const Ports::Slot& slot : ports_.slots()) {
    const RankPort* port = slot.port;
    if (port != nullptr && port->pid != 0 && !port->is_closed()) ranks.push_back(port->pid);
  }
  return core_meter_.read(ranks);
}

void Loop::health_changed(MachineId machine, const protocol::MachineHealth& health) {
  if (arena_.page().health.at(machine).exchange(health.summary()) != health.summary()) {
    for (const Ports::Slot& slot : ports_.slots()) {
      if (RankPort* port = slot.port) port->end_watches();
    }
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
