// Decides whether this machine is slow, by comparing its figures with its neighbours'.
#pragma once

#include <bitset>

#include "protocol/health/lag.hpp"
#include "protocol/health/paths.hpp"

namespace tidelock::protocol::health {

// All that is known of one period.
struct Evidence {
  Time length = kPeriod;
  Vitals own;
  std::vector<Vitals> others;  // of the neighbours that are live and not slow
  bool lacks_contact = false;  // with some other neighbour
  PathReading paths;
  std::uint32_t kbit = 0;     // what its links carried, in the busier direction
  bool is_crowded = false;    // by short bursts from many machines
  bool moves_copies = false;  // of checkpoints, as a good part of that
  bool is_held_up = false;    // for lack of cores
  bool is_swamped = false;    // as in CoreReading
  bool failed_load_test = false;
  bool wants_all_cores = false;
  std::optional<std::uint64_t> bytes_to_move;  // see Lag
};

class Judge {
 public:
  void end_period(const Evidence& evidence);

  const Slowness& slowness() const { return slowness_ ? slowness_ : lag_.slowness(); }
  bool wants_load_test() const;

 private:
  using History = std::bitset<9>;  // of one symptom, by period, with the latest in bit 0

  std::array<History, number_of(Slowness::Cause::kLoss) + 1> histories_;  // by cause
  Slowness slowness_;
  Lag lag_;
  int calm_periods_ = 0;   // in a row
  int lossy_periods_ = 0;  // in a row
  int calm_periods_wanted_ = 0;
  int times_named_at_work_ = 0;
  Thousandths least_packet_cost_ = 0;  // of its cores' time, for when the neighbours have gone idle
};

}  // namespace tidelock::protocol::health
