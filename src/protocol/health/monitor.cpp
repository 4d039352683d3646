#include "protocol/health/monitor.hpp"

#include "protocol/timing.hpp"
#include "wire/record.hpp"

namespace tidelock::protocol::health {
namespace {

constexpr std::uint64_t kLeastCopied = 32 << 10;  // in a period. Lists and orders take less

template <class Marked>
std::optional<Marked> take_marked(Bytes& datagram) {
  Bytes copy = datagram;
  if (wire::take<std::int64_t>(copy) != Marked::kMark) return std::nullopt;
  return wire::take<Marked>(datagram);
}

// A total shrinks when a link closes.
std::uint64_t advance(std::uint64_t& total, std::uint64_t now) {
  return now - std::min(now, std::exchange(total, now));
}

}  // namespace

std::optional<Preface> Monitor::preface(MachineId to) {
  const std::lock_guard lock(mutex_);
  return paths_.preface(to, vitals_, clock_());
}

Bytes Monitor::receive(MachineId from, Bytes datagram, Time arrived) {
  const std::lock_guard lock(mutex_);
  if (const auto preface = take_marked<Preface>(datagram)) {
    paths_.receive(from, *preface, arrived);
  } else if (auto packet = take_marked<LoadPacket>(datagram)) {
    if (std::exchange(packet->is_answer, 1) != 0) {
      load_test_.receive(*packet, arrived);
    } else {
      packet->stamp += stamp_of(clock_() - arrived);
      send_(from, wire::bytes_of(*packet));
    }
  }
  return datagram;
}

bool Monitor::tick() {
  const std::lock_guard lock(mutex_);
  const Time now = clock_();
  for (std::size_t left = load_test_.tick(now); left > 0; --left) {
    const LoadPacket packet = load_test_.packet(clock_());
    send_(load_test_peers_[load_test_.turn() % load_test_peers_.size()], wire::bytes_of(packet));
  }
  return !period_began_ || now - *period_began_ >= kPeriod;
}

bool Monitor::has_sound_path() {
  const std::lock_guard lock(mutex_);
  return !loses_too_much_ && late_periods_ * kPeriod < timing::kPairBound;
}

LinkLoad Monitor::link_load() {
  const std::lock_guard lock(mutex_);
  return {vitals_.round_trip_us, kbit_};
}

Slowness Monitor::end_period(const Surroundings& surroundings) {
  const std::lock_guard lock(mutex_);
  const Time now = clock_();
  paths_.set_neighbours(surroundings.neighbours);
  const std::optional<Time> began = std::exchange(period_began_, now);
  if (!began) return {};

  const Time length = now - *began;
  const std::uint64_t bytes = std::max(advance(bytes_sent_, surroundings.bytes_sent),
                                       advance(bytes_received_, surroundings.bytes_received));
  const auto kbit = kbit_ = static_cast<std::uint32_t>(8 * bytes / (length / 1ms));
  const std::uint64_t copied = advance(bytes_of_copies_, surroundings.bytes_of_copies);
  const PathReading paths = paths_.end_period(surroundings.trusted);
  if (!paths.quickest.empty()) {
    vitals_.round_trip_us = paths.round_trip_us;
    load_test_peers_ = paths.quickest;
  }
  late_periods_ = paths.any_timely ? 0 : late_periods_ + 1;
  loses_too_much_ = paths.loses_too_much;
  vitals_.loss = paths.loss;
  vitals_.loss_on_better_half = paths.loss_on_better_half;
  // A restore's burst must not make all later work look light.
  periods_averaged_ = std::min(periods_averaged_ + 1, kPeriodsOfAPeak);
  mean_kbit_ += (kbit - mean_kbit_) / periods_averaged_;
  vitals_.peak_kbit = std::max(vitals_.peak_kbit, static_cast<std::uint32_t>(mean_kbit_));
  describe_cores(surroundings.cores, paths_.vitals_of(surroundings.neighbours),
                 surroundings.knows_all, vitals_);

  judge_.end_period({.length = length,
                     .own = vitals_,
                     .others = paths_.vitals_of(surroundings.trusted),
                     .lacks_contact = surroundings.lacks_contact,
                     .paths = paths,
                     .kbit = kbit,
                     .is_crowded = surroundings.is_crowded,
                     .moves_copies = copied >= kLeastCopied && 10 * copied >= bytes,
                     .is_held_up = surroundings.cores.is_held_up(),
                     .is_swamped = surroundings.cores.is_swamped(),
                     .failed_load_test = load_test_.has_failed(now),
                     .wants_all_cores = surroundings.cores.wants_all_cores(),
                     .bytes_to_move = surroundings.bytes_to_move});
  if (judge_.wants_load_test() && !paths.quickest.empty()) load_test_.start(now);
  return judge_.slowness();
}

}  // namespace tidelock::protocol::health
