// The threads that run the data path: one on each core that has ranks, to run while those ranks
// wait. A worker sends its own ranks' records and reads their links, for any target. It does
// another worker's work only while that one is away, because a connection is dear to move between
// cores.
//
// Workers that find nothing sleep. The last to do so listens to the network for all of them.
#pragma once

#include <deque>
#include <thread>

#include "engine/local/rank_port.hpp"
#include "engine/net/tcp_transport.hpp"
#include "engine/workers/merging.hpp"
#include "engine/workers/placement.hpp"

namespace tidelock::engine {

class Crew {
 public:
  struct Parts {
    protocol::DataPath& data;
    const protocol::EngineClock& clock;
    TcpTransport& transport;
    std::deque<RankPort>& ports;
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

 private:
  struct alignas(wire::kCacheLine) Worker {
    explicit Worker(wire::WorkerState& shared) : state(shared) {}

    wire::WorkerState& state;
    std::vector<RankPort*> ports;
    std::vector<int> processors;
    std::size_t set = 0;  // of connections
    std::thread thread;

    // When it gave up its core, or the end of time while it has it.
    alignas(wire::kCacheLine) std::atomic<Time> left_at = Time::max();

    alignas(wire::kCacheLine) std::atomic<Time> turn_at{};
    protocol::Turn turn;
    Merging merging;
    Time now{};
    Time active_at{};
    Time yielded_at{};
    std::size_t looks = 0;  // at other workers
    unsigned turns = 0;
    int busy_turns = 0;
    bool displaced = false;  // its last yield gave the core to something that computes
    bool short_slices = false;
  };

  void run(Worker& worker);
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
  std::atomic<bool> stopping_ = false;
  alignas(wire::kCacheLine) std::atomic<std::size_t> awake_;
  std::atomic<Worker*> listener_ = nullptr;
};

}  // namespace tidelock::engine
