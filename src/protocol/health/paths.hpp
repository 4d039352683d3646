// The round trips and losses on the paths to a machine's neighbours. They are read from a short
// preface on the datagrams that those exchange anyway.
//
// A fault of this machine shows on all its paths, and a neighbour's only on one. So the figures
// come from the better paths.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>

#include "protocol/health/vitals.hpp"

namespace tidelock::protocol::health {

struct Preface {
  static constexpr std::int64_t kMark = INT64_MIN + 100;  // no lease clock has this value

  std::int64_t mark = kMark;
  Vitals vitals;
  Stamp stamp = 0;
  Stamp echo = 0;  // the receiver's latest stamp, plus the time since it reached the sender's host
  // These count the prefaces of one path, and wrap round.
  std::uint16_t sent = 0;
  std::uint16_t received = 0;
  std::uint16_t missed = 0;
  std::uint16_t has_echo = 0;
};

struct PathReading {
  std::vector<MachineId> quickest;  // the better half of the paths that have had a round trip
  std::uint32_t round_trip_us = 0;  // on the last of those
  std::uint32_t missed = 0;         // packets, in this period
  std::uint32_t received = 0;
  // Over the last few periods, in the worse direction.
  Thousandths loss = 0;  // without the worst path
  Thousandths loss_on_better_half = 0;
  // For these two, all neighbours count.
  bool any_timely = false;  // some round trip was within a lease
  bool loses_too_much = false;
};

class Paths {
 public:
  void set_neighbours(const std::vector<MachineId>& neighbours);

  // Nothing for a stranger, or within a burst.
  std::optional<Preface> preface(MachineId to, const Vitals& own, Time now);
  void receive(MachineId from, const Preface& preface, Time arrived);

  // The latest of each of those neighbours that has sent any.
  std::vector<Vitals> vitals_of(const std::vector<MachineId>& machines) const;
  // Reads only the paths to `trusted`.
  PathReading end_period(const std::vector<MachineId>& trusted);

 private:
  static constexpr std::size_t kPeriodsOfLoss = 6;
  enum Direction : std::uint8_t { kIn, kOut };

  struct Tally {
    std::uint32_t received = 0;
    std::uint32_t missed = 0;

    Tally operator+(const Tally& other) const {
      return {received + other.received, missed + other.missed};
    }
    double loss() const { return missed == 0 ? 0 : 1.0 * missed / (received + missed); }
  };

  struct Path {
    Preface next;
    std::optional<Time> sent_at;
    std::optional<Preface> latest;  // that has come
    Time arrived{};
    std::vector<std::uint32_t> round_trips;                      // of this period
    std::array<std::array<Tally, kPeriodsOfLoss>, 2> tallies{};  // by direction and period
  };

  PathReading read_all() const;
  bool take_back_miss(std::span<Tally> periods) const;
  static void read_loss(const std::vector<const Path*>& paths, Direction direction,
                        PathReading& reading);

  boost::container::flat_map<MachineId, Path> paths_;
  std::size_t period_ = 0;  // among the tallies
};

}  // namespace tidelock::protocol::health
