// Watches this machine's own health: it joins the paths, the load test and the judge. No I/O, and
// any thread may call it. Its times are real ones, since a stop is among the things to notice.
#pragma once

#include <functional>
#include <mutex>

#include "protocol/health/cores.hpp"
#include "protocol/health/judge.hpp"
#include "protocol/health/load_test.hpp"

namespace tidelock::protocol::health {

class Monitor {
 public:
  // What the rest of the engine knows at the end of a period.
  struct Surroundings {
    std::vector<MachineId> neighbours;
    std::vector<MachineId> trusted;  // those that are live and not slow
    bool lacks_contact = false;      // with one of them
    bool knows_all = false;          // the job has no other machines
    std::uint64_t bytes_sent = 0;    // so far, on the links that are open
    std::uint64_t bytes_received = 0;
    std::uint64_t bytes_of_copies = 0;  // of checkpoints, both ways
    bool is_crowded = false;
    CoreReading cores;
    std::optional<std::uint64_t> bytes_to_move;  // see Lag
  };
  using Send = std::function<void(MachineId to, Bytes datagram)>;

  Monitor(std::function<Time()> clock, Send send)
      : clock_(std::move(clock)), send_(std::move(send)) {}

  // To go before a datagram that leaves now.
  std::optional<Preface> preface(MachineId to);
  // Takes from the datagram what is meant for the monitor, and returns the rest.
  Bytes receive(MachineId from, Bytes datagram, Time arrived);

  // Returns whether end_period() is due.
  bool tick();
  Slowness end_period(const Surroundings& surroundings);
  // Whether most packets arrive, and some came back within a lease not long ago.
  bool has_sound_path();
  LinkLoad link_load();

 private:
  static constexpr int kPeriodsOfAPeak = 16;

  const std::function<Time()> clock_;
  const Send send_;

  std::mutex mutex_;
  Paths paths_;
  LoadTest load_test_;
  std::vector<MachineId> load_test_peers_;
  Judge judge_;
  Vitals vitals_;
  std::uint32_t kbit_ = 0;
  double mean_kbit_ = 0;
  int late_periods_ = 0;  // in a row
  bool loses_too_much_ = false;
  int periods_averaged_ = 0;
  std::optional<Time> period_began_;
  std::uint64_t bytes_sent_ = 0;  // by then
  std::uint64_t bytes_received_ = 0;
  std::uint64_t bytes_of_copies_ = 0;
};

}  // namespace tidelock::protocol::health
