// The threads that run the data path: one on each core that has ranks, to run while those ranks
// wait. A worker sends its own ranks' records and reads their links, for any target. It does
// another worker's work only while that one is away, because a connection is dear to move between
// cores.
//
// Workers that find nothing sleep. The last to do so listens to the network for all of them.
// One whose core is crowded may instead run it in rounds: see rounds.hpp.
#pragma once

#include <deque>
#include <thread>

#include "base/mutex.hpp"
#include "engine/local/ports.hpp"
#include "engine/net/tcp_transport.hpp"
#include "engine/workers/merging.hpp"
#include "engine/workers/placement.hpp"
#include "engine/workers/rounds.hpp"
#include "engine/workers/scheduling.hpp"
#include "engine/workers/short_steps.hpp"

namespace tidelock::engine {

class Crew {
 public:
  struct Parts {
    protocol::DataPath& data;
    const protocol::EngineClock& clock;
    TcpTransport& transport;
    const Ports& ports;
    wire::MachinePage& page;
    int bell;
  };

  Crew(const Parts& parts, const std::vector<Placement>& placements);
  ~Crew();

  void start();
  void stop();
  // Makes sure that some worker is awake.
  void rouse();
  // The running time at which the slowest worker last began a turn.
  Time last_turn() const;
  // Tells a new rank which worker serves its slot.
  void assign(RankPort& port) const;
  // Once a round is over, no worker holds a port that was hidden before it began.
  void begin_round() { ++round_; }
  bool is_round_over() const;

 private:
  struct alignas(wire::kCacheLine) Worker final : CoreLender {
    explicit Worker(wire::WorkerState& shared) : state(shared) {}

    void lend() override;
    void take(Precedence wanted);
    bool serves_short_steps();
    bool should_run_rounds();
    bool wake_ranks(std::size_t most_awake);

    // Whether `test` holds for the port of each slot that has one.
    template <class Test>
    bool all_ports(Test test) const {
      return std::ranges::all_of(slots, [&](const Ports::Slot* slot) {
        const RankPort* port = slot->port.load(std::memory_order_acquire);
        return port == nullptr || std::invoke(test, port);
      });
    }
    template <class Test>
    std::size_t count_ports(Test test) const {
      return std::ranges::count_if(slots, [&](const Ports::Slot* slot) {
        const RankPort* port = slot->port.load(std::memory_order_acquire);
        return port != nullptr && std::invoke(test, port);
      });
    }

    wire::WorkerState& state;
    std::vector<const Ports::Slot*> slots;
    bool is_shared = false;  // by several ranks, as planned
    std::vector<int> processors;
    std::size_t set = 0;  // of connections
    std::thread thread;

    // When it gave up its core, or the end of time while it has it.
    alignas(wire::kCacheLine) std::atomic<Time> left_at = Time::max();

    alignas(wire::kCacheLine) std::atomic<Time> turn_at{};
    std::atomic<std::uint64_t> round = 0;
    protocol::Turn turn;
    Merging merging;
    ShortSteps short_steps;
    Rounds rounds;
    std::size_t next_to_wake = 0;  // of the slots
    Time now{};
    Time active_at{};
    Time yielded_at{};
    std::size_t looks = 0;  // at other workers
    unsigned turns = 0;
    int busy_turns = 0;
    bool displaced = false;  // its last yield gave the core to something that computes
    Precedence precedence = Precedence::kNone;
  };

  void run(Worker& worker);
  bool work(Worker& worker);
  void run_rounds(Worker& worker);
  void sleep_in_round(Worker& worker, Time until);
  bool take_turn(Worker& worker);
  bool serve_ranks(Worker& worker, const Worker& owner);
  bool poll(Worker& worker, const Worker& owner);
  bool stand_in(Worker& worker);
  bool show_mail(Worker& worker);
  void rest(Worker& worker, bool active, bool answered);
  bool is_worth_yielding(const Worker& worker) const;
  void yield(Worker& worker);
  void sleep(Worker& worker);
  bool is_needed(const Worker& worker) const;
  static bool has_free_core(const Worker& worker);

  Parts parts_;
  std::deque<Worker> workers_;
  std::vector<std::size_t> worker_of_;  // by planned slot
  std::atomic<std::uint64_t> round_ = 0;
  std::atomic<bool> stopping_ = false;
  alignas(wire::kCacheLine) std::atomic<std::size_t> awake_;
  std::atomic<Worker*> listener_ = nullptr;
};

}  // namespace tidelock::engine
