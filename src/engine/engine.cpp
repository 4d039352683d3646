// The engine's loop: it joins the machine's protocol to real ranks, sockets and time.
#include "engine/engine.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/patience.hpp"
#include "engine/local/arena.hpp"
#include "engine/local/muster.hpp"
#include "engine/local/rank_port.hpp"
#include "engine/local/window_memory.hpp"
#include "engine/net/datagram_socket.hpp"
#include "engine/net/streams.hpp"

namespace tidelock::engine {
namespace {

using protocol::Machine;
using protocol::MachineState;
using protocol::Verdict;

// By then, streams that a death has left idle have let go of their buffers.
constexpr Time kTrimAfterDeath = 3s;
// An engine that is never idle would otherwise starve the ranks that share its core.
constexpr int kTurnsPerYield = 4;
constexpr Time kLongestLifelineWait = 1s;

Temper temper_for(const Job& job, std::size_t host_processes) {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  // On one host a wake-up is the slowest step of a lock's hand-over. Across hosts the network is.
  const bool one_host = host_processes >= job.machines.size() + job.machine_of.size();
  return {.crowded = host_processes > static_cast<std::size_t>(CPU_COUNT(&cores)),
          .poll_for = one_host ? Time(3ms) : Time(200us)};
}

std::vector<RankPort> open_ports(const Job& job, MachineId self, const Arena& arena) {
  std::vector<RankPort> ports;
  for (Rank rank = 0; rank < job.machine_of.size(); ++rank) {
    if (job.machine_of[rank] != self) continue;
    ports.emplace_back(rank, arena.map(wire::slice_start(ports.size()), sizeof(wire::Mailbox)));
  }
  return ports;
}

class Loop final : public Engine, Machine::Host {
 public:
  Loop(Setup setup, Supervisor& supervisor);
  Verdict run();

  Poller& poller() override { return poller_; }
  std::vector<int> rank_descriptors() const override { return {arena_.fd(), bell_.get()}; }
  std::vector<std::string> rank_environment(Rank rank) const override {
    return {fmt::format("{}={}", wire::kRankVariable, rank),
            fmt::format("{}={}", wire::kArenaVariable, arena_.fd()),
            fmt::format("{}={}", wire::kBellVariable, bell_.get())};
  }
  void rank_stopped(Rank rank) override { machine_.rank_stopped(rank); }
  void rank_continued(Rank rank) override { machine_.rank_continued(rank); }
  void rank_ended(Rank rank, int wait_status) override;
  bool rank_finalized(Rank rank) const override { return machine_.rank_finalized(rank); }
  void abort_job(const Verdict& verdict) override { machine_.abort_job(verdict); }
  protocol::Snapshot snapshot() override { return machine_.snapshot(); }

 private:
  std::byte* deliver(Rank rank, std::size_t bytes) override;
  std::uint64_t cut(Rank rank) override { return local(rank).cut(machine_); }
  std::unique_ptr<protocol::Memory> open_memory(Rank rank, const wire::Expose& window) override;
  void send_datagram(MachineId to, Bytes payload) override { datagrams_.send(to, payload); }
  void link_ready(MachineId peer) override { streams_.write(peer); }
  void rank_attached(Rank rank, std::int64_t pid) override;
  void machine_changed(MachineId machine, MachineState state) override;
  void rank_failed(const protocol::RankEnd& end) override { supervisor_.rank_failed(end); }
  void lock_event(const protocol::LockEvent& event) override { supervisor_.lock_event(event); }
  void dismiss_ranks() override { supervisor_.dismiss_ranks(); }
  void job_ended(const Verdict& verdict) override { verdict_ = verdict; }

  RankPort& local(Rank rank) { return locals_[index_of_[rank]]; }
  void start_ranks_if_watched();
  bool drain_ranks();
  bool send_all();
  bool linger(Patience& patience);
  bool doze(Time limit);
  void tick();

  Job job_;
  Supervisor& supervisor_;
  Temper temper_;
  Poller poller_;
  Arena arena_;
  Fd bell_;
  std::vector<RankPort> locals_;
  std::vector<std::uint32_t> index_of_;  // by rank
  std::vector<RankPort*> with_mail_;
  Muster muster_;
  int busy_turns_ = 0;
  std::optional<Time> trim_at_;
  std::optional<Verdict> verdict_;
  bool ranks_started_ = false;
  DatagramSocket datagrams_;
  Gatekeeper gatekeeper_;  // outlives the gates, which the machine owns
  Machine machine_;
  Streams streams_;
};

Loop::Loop(Setup setup, Supervisor& supervisor)
    : job_(std::move(setup.job)),
      supervisor_(supervisor),
      temper_(temper_for(job_, setup.host_processes)),
      arena_(job_, setup.self, temper_),
      bell_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      locals_(open_ports(job_, setup.self, arena_)),
      index_of_(job_.machine_of.size()),
      datagrams_(std::move(setup.datagrams), job_, setup.self, setup.session),
      gatekeeper_(Mapping(arena_.fd(), wire::kGatesStart, wire::kGates * sizeof(wire::Gate)),
                  locals_, machine_),
      machine_(job_, setup.self, *this, read_clock()),
      streams_(poller_, std::move(setup.listener), job_, setup.self, setup.session.key, machine_,
               [this](Fd socket) { supervisor_.admin_connected(std::move(socket)); }) {
  for (std::uint32_t i = 0; i < locals_.size(); ++i) index_of_[locals_[i].rank()] = i;
  poller_.watch(bell_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {});
  poller_.watch(datagrams_.fd(), EPOLLIN, [this](std::uint32_t) {
    datagrams_.receive([this](MachineId from, Bytes payload) { machine_.datagram(from, payload); });
  });
}

Verdict Loop::run() {
  streams_.tick();
  supervisor_.start(*this);
  Patience patience(temper_);
  bool polling = false;
  Time next_tick = read_clock();
  while (!verdict_) {
    if (!ranks_started_) start_ranks_if_watched();
    const bool ready = polling ? poller_.wait(0s) : doze(next_tick - read_clock());
    machine_.set_clock(read_clock());
    if (ready) poller_.dispatch();
    const bool ranks_active = drain_ranks();
    if (machine_.now().real >= next_tick) {
      next_tick = machine_.now().real + Machine::kTick;
      tick();
    }
    const bool all_sent = send_all();
    if (streams_.take_activity() || ranks_active) {
      patience.reset();
      polling = true;
      if (temper_.crowded && ++busy_turns_ >= kTurnsPerYield) linger(patience);
    } else if (polling) {
      polling = linger(patience);
    }
    polling |= !all_sent;
  }
  return *verdict_;
}

// Until there is a lifeline, a crash of this machine would pass for silence.
void Loop::start_ranks_if_watched() {
  ranks_started_ = job_.machines.size() == 1 || streams_.has_had_lifeline() ||
                   machine_.now().running >= kLongestLifelineWait;
  if (ranks_started_) supervisor_.start_ranks();
}

bool Loop::drain_ranks() {
  bool active = false;
  for (RankPort& each : locals_) {
    if (each.urgent() || each.congested()) {
      muster_.called(each.rank());
      active |= each.drain(machine_, RankPort::Reach::kUntilCongested);
    }
  }
  active |= gatekeeper_.collect();
  return active ||
         std::ranges::any_of(with_mail_, [](RankPort* each) { return each->can_publish(); });
}

// Returns false if frames were kept back.
bool Loop::send_all() {
  const Time now = machine_.now().real;
  const bool send = !muster_.waits(now) || verdict_;
  if (send) machine_.flush();
  std::erase_if(with_mail_, [&](RankPort* each) {
    each->has_mail = each->publish();
    if (!each->has_mail) muster_.answered(each->rank(), now);
    return !each->has_mail;
  });
  return send;
}

// A rank that sees the engine yield for long offers it another core.
bool Loop::linger(Patience& patience) {
  std::atomic<Time>& yielded_at = arena_.page().engine_yielded_at;
  busy_turns_ = 0;
  yielded_at.store(machine_.now().real, std::memory_order_relaxed);
  const bool go_on = patience.linger();
  yielded_at.store(Time::zero(), std::memory_order_relaxed);
  return go_on;
}

// Sleeps until a descriptor is ready or a rank rings. Returns whether a descriptor is ready.
bool Loop::doze(Time limit) {
  std::atomic<std::uint32_t>& asleep = arena_.page().engine_asleep;
  asleep.store(1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const bool called = std::ranges::any_of(
      locals_, [](RankPort& each) { return each.urgent() || each.can_publish(); });
  const bool ready = poller_.wait(called ? 0s : std::max<Time>(limit, 0s));
  asleep.store(0, std::memory_order_relaxed);
  return ready;
}

void Loop::tick() {
  for (RankPort& each : locals_) {
    each.drain(machine_, RankPort::Reach::kUntilCongested);
    if (each.corrupted() && !std::exchange(each.denounced, true)) {
      supervisor_.rank_corrupted(each.rank());
    }
  }
  gatekeeper_.tick();
  machine_.tick();
  streams_.tick();
  arena_.tick();
  supervisor_.tick();
  // What was queued for the dead has been freed, but the allocator would keep it.
  if (trim_at_ && machine_.now().real >= *trim_at_) {
    trim_at_.reset();
    malloc_trim(0);
  }
}

std::byte* Loop::deliver(Rank rank, std::size_t bytes) {
  RankPort& to = local(rank);
  if (!std::exchange(to.has_mail, true)) with_mail_.push_back(&to);
  return to.deliver(bytes);
}

std::unique_ptr<protocol::Memory> Loop::open_memory(Rank rank, const wire::Expose& window) {
  if (window.backing == wire::Backing::kArena) {
    return std::make_unique<MappedMemory>(gatekeeper_, arena_.map(window.place, window.size),
                                          window.place);
  }
  return std::make_unique<ProcessMemory>(gatekeeper_, local(rank).pid, window.place, window.size);
}

void Loop::rank_attached(Rank rank, std::int64_t pid) {
  local(rank).pid = static_cast<pid_t>(pid);
  supervisor_.rank_attached(rank, local(rank).pid);
}

void Loop::rank_ended(Rank rank, int wait_status) {
  RankPort& port = local(rank);
  gatekeeper_.evict(port);
  port.drain(machine_, RankPort::Reach::kEverything);
  port.close();
  machine_.rank_ended(rank, wait_status);
  arena_.scrap(index_of_[rank]);
  trim_at_ = machine_.now().real + kTrimAfterDeath;
}

void Loop::machine_changed(MachineId machine, MachineState state) {
  if (is_final(state)) streams_.drop(machine);
  if (is_final(state)) trim_at_ = machine_.now().real + kTrimAfterDeath;
  supervisor_.machine_changed(machine, state);
}

}  // namespace

Verdict run(Setup setup, Supervisor& supervisor) {
  // Frames come and go by the megabyte. Giving their memory back each time costs page faults.
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
  return Loop(std::move(setup), supervisor).run();
}

}  // namespace tidelock::engine
