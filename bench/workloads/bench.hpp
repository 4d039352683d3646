// What the workloads share: settings, a window, random targets, and the timed loop.
#pragma once

#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <random>
#include <string>
#include <utility>
#include <vector>

namespace bench {

struct Settings {
  int machine_of(int any_rank) const { return any_rank / ranks_per_machine; }
  bool one_machine() const { return ranks_per_machine >= size; }
  // Whether this rank counts as an origin for `target`: it must be on another machine, if any.
  bool is_remote(int target) const {
    return one_machine() ? target != rank : machine_of(target) != machine_of(rank);
  }

  int rank = 0;
  int size = 0;
  int ranks_per_machine = 0;
  double seconds = 1;
  std::uint64_t seed = 0;
  bool create = false;  // MPI_Win_create on ordinary memory, not MPI_Win_allocate
  bool handler = false;
  bool no_outside_news = false;
  bool overlap = false;
  bool has_near_neighbours = false;
  double work_us = 0;
  bool target_computes = false;
  int bytes = 8;
  std::string completion = "unlock";
};

inline double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Uses this much processor time, however often the process is preempted, and makes no MPI call.
void compute(double seconds);

// A value that any rank can predict, so that every transfer can be checked.
inline std::uint64_t pattern(std::uint64_t seed, std::uint64_t a, std::uint64_t b = 0) {
  const std::uint64_t x = (seed ^ (a << 40) ^ b) * 0x9e3779b97f4a7c15;
  return x ^ (x >> 29);
}

// Each rank's popularity as a target: Zipf's law, over an order that the seed shuffles.
std::vector<double> popularity(const Settings& settings);

// A twisted torus on which, given three machines or more, every neighbour is on another machine.
// With `has_near_neighbours`, those to the west and east are the next ranks instead.
inline constexpr int kSides = 4;  // west, east, south, north; side ^ 1 is the opposite one
int neighbour(const Settings& settings, int side);

// A window of 64-bit words. Construction and destruction are collective.
class Window {
 public:
  Window(const Settings& settings, std::size_t words);
  ~Window() { MPI_Win_free(&win_); }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  MPI_Win operator*() const { return win_; }

  // Collective: runs `use` on this rank's own words while no other rank is at work.
  template <class Use>
  void visit(Use use) {
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank_, 0, win_);
    use(base_);
    MPI_Win_unlock(rank_, win_);
    MPI_Barrier(MPI_COMM_WORLD);
  }

 private:
  int rank_;
  std::vector<std::uint64_t> ordinary_;
  std::uint64_t* base_ = nullptr;
  MPI_Win win_ = MPI_WIN_NULL;
};

class Meter {
 public:
  explicit Meter(const Settings& settings) : settings_(settings) {}

  // Collective. Origins repeat `epoch` for a warm-up and then for the measured time. The other
  // ranks wait in a barrier, where any MPI serves their windows, or else they compute.
  template <class Epoch>
  void run(bool is_origin, Epoch epoch) {
    for (const double seconds : phases()) {
      const double start = begin_phase();
      if (is_origin) repeat(start + seconds, epoch);
      if (!is_origin && settings_.target_computes) compute(seconds);
      end_phase(is_origin, start);
    }
  }

  // The same for a `round` that every rank must repeat equally often. Rank 0 decides how often.
  template <class Round>
  void run_in_step(bool is_origin, Round round) {
    constexpr int kVotes = 20;
    constexpr int kManyRounds = 1024;
    for (const double seconds : phases()) {
      const double start = begin_phase();
      for (int rounds = 1; rounds != 0; MPI_Bcast(&rounds, 1, MPI_INT, 0, MPI_COMM_WORLD)) {
        const int batch = rounds >= kManyRounds ? kBatch : 1;
        const double first = now();
        double last = first;
        for (int done = 0; done < rounds; done += batch) {
          for (int i = 0; i < batch; ++i) round();
          const double before = std::exchange(last, now());
          record((last - before) / batch, batch);
        }
        if (last - first < seconds / kVotes) rounds *= 2;
        if (last >= start + seconds) rounds = 0;
      }
      end_phase(is_origin, start);
    }
  }

  // Computes for a random time, with the mean that the settings give. Returns the time at its end.
  double work();

  // Counts one put, get or atomic call.
  void count(int target, std::int64_t bytes) {
    ++tally_.operations;
    tally_.crossing +=
        target < machine_begin_ || target >= machine_begin_ + settings_.ranks_per_machine;
    tally_.bytes += bytes;
    smallest_ = std::min(smallest_, bytes);
    largest_ = std::max(largest_, bytes);
  }
  void check(bool right) { wrong_ += !right; }

  // Collective. Rank 0 prints one line of JSON. True if every check held on every rank.
  bool report(const std::string& workload) const;

 private:
  static constexpr int kBatch = 32;
  static constexpr int kBucketsPerDoubling = 16;
  static constexpr int kBuckets = 36 * kBucketsPerDoubling;  // from 1 ns
  struct Tally {
    std::int64_t operations, crossing, bytes, epochs, origins;
    std::array<std::int64_t, kBuckets> latency;
  };

  // Reading the clock would dominate the fastest epochs, so those are timed in batches.
  template <class Epoch>
  void repeat(double deadline, Epoch& epoch) {
    constexpr double kFast = 0.5e-6;
    int batch = 1;
    for (double start = now();;) {
      for (int i = 0; i < batch; ++i) epoch();
      const double end = now();
      const double each = (end - start) / batch;
      record(each, batch);
      if (end >= deadline) return;
      batch = each < kFast ? kBatch : 1;
      start = settings_.work_us > 0 ? work() : end;
    }
  }

  std::array<double, 2> phases() const { return {settings_.seconds / 4, settings_.seconds}; }
  double begin_phase();
  void end_phase(bool is_origin, double start);
  void record(double seconds, int epochs);

  const Settings& settings_;
  const int machine_begin_ = settings_.machine_of(settings_.rank) * settings_.ranks_per_machine;
  std::mt19937_64 random_{settings_.seed + settings_.rank};
  Tally tally_{};
  std::int64_t smallest_ = INT64_MAX;
  std::int64_t largest_ = 0;
  std::int64_t wrong_ = 0;
  std::int64_t packets_ = 0;
  double elapsed_ = 0;
};

// The hot queue on rank 0. Construction and destruction are collective.
class Queue {
 public:
  static constexpr int kHost = 0;

  Queue(const Settings& settings, Meter& meter) : settings_(settings), meter_(meter) {}
  MPI_Win operator*() const { return *window_; }
  // A fetch-and-add under the exclusive lock.
  static std::uint64_t draw(MPI_Win win);
  void count(std::uint64_t ticket);
  // Collective. The tickets counted must be 0, 1, 2, ... once each.
  void check();

 private:
  const Settings& settings_;
  Meter& meter_;
  Window window_{settings_, 8};
  std::array<std::uint64_t, 2> count_and_sum_{};  // of their hashes
};

using Workload = void(const Settings&, Meter&);
Workload halo, halo_steps, reads, queue_atomic, queue_get_put, queue_counter;
Workload halo_queue;
Workload lock_put, small_puts, small_accumulates, bulk_puts, bulk_gets;
Workload halo_subarrays, indexed_accumulates;
Workload ring_put, ring_get;
Workload messages, exchange, time_step, barrier, allreduce, broadcast;

}  // namespace bench
