#include "protocol/health/judge.hpp"

#include "protocol/health/load_test.hpp"

namespace tidelock::protocol::health {
namespace {

using enum Slowness::Cause;

constexpr std::size_t kPeriodsToName = 6;  // of the last nine
constexpr std::size_t kPeriodsToTest = 2;
constexpr int kPeriodsToWithdraw = 4;  // in a row
constexpr int kMostDoublings = 7;

constexpr std::uint64_t kTimesWorse = 10;
constexpr std::uint64_t kTimesWorseToTest = 4;
// Below these, no rank is held up enough to be worth moving.
constexpr std::uint32_t kLeastDelayUs = 20'000;
constexpr std::uint32_t kLeastQueueUs = 200;
constexpr Thousandths kLeastLoss = 30;
constexpr Thousandths kLossByChance = 25;  // in a period with many packets
// Under this, a figure rests on a handful of packets. It must outlast the periods that lost them.
constexpr Thousandths kClearLoss = 70;
constexpr int kPeriodsOfLightLoss = 8;
constexpr Thousandths kHeavyLoss = 120;  // which chance does not make of a few percent
constexpr Thousandths kHalf = 500;
constexpr Thousandths kQuarter = 250;
constexpr std::uint32_t kLeastCrowdKbit = 2000;  // a crowd that only waits sends less
constexpr std::uint32_t kCostlyKbit = 80'000;    // of copies, which can take a tenth of a core

struct Symptom {
  Slowness slowness;
  bool shows = false;      // in this period
  bool is_proved = false;  // so that the machine is named if it has shown for long enough
  bool lingers = false;    // so that a machine that was named for it stays so
};

bool exceeds(const Slowness& found, std::uint32_t least, std::uint64_t times) {
  return found.figure >= least && found.figure >= times * found.typical;
}

bool is_at_work(const Evidence& evidence) { return evidence.kbit >= LoadTest::kAmpleKbit; }

// Their packets and their fresh pages are work for the kernel and the hypervisor, and no neighbour
// shows how much, since machines save at different times.
bool is_busy_with_copies(const Evidence& evidence) {
  return evidence.moves_copies && evidence.kbit >= kCostlyKbit;
}

// A machine's own work fills its queues too, but then it carries about as much as any can. Copies
// fill whatever there is, even a link that is as thin as all the others.
bool is_hot(const Evidence& evidence) {
  const std::uint64_t kbit = evidence.kbit;
  if (evidence.is_crowded && kbit >= kLeastCrowdKbit) return true;
  const bool fills_queues =
      evidence.moves_copies || (is_at_work(evidence) && 2 * kbit >= evidence.own.peak_kbit);
  return fills_queues && kTimesWorse * kbit >= typical(evidence.others, &Vitals::peak_kbit);
}

// One path does not say which end is at fault.
bool can_blame_paths(const Evidence& evidence) {
  return evidence.others.size() > 1 && !is_hot(evidence);
}

template <class Figure>
Slowness compare(Slowness::Cause cause, const Evidence& evidence, Figure Vitals::*figure) {
  return {cause, evidence.own.*figure, typical(evidence.others, figure)};
}

// A figure of zero says that no round trip has been measured yet.
bool is_late(const Evidence& evidence, std::uint32_t least_us, std::uint64_t times) {
  const Slowness found = compare(kDelay, evidence, &Vitals::round_trip_us);
  return can_blame_paths(evidence) && found.typical > 0 && exceeds(found, least_us, times);
}

// It lingers after the ranks have left, or they would be invited back.
Symptom lost_time(const Slowness& found, bool matters) {
  return {found, matters && exceeds(found, kHalf + 1, 2), true, exceeds(found, kHalf * 4 / 5, 1)};
}

std::vector<Vitals> others_as_busy(const Evidence& evidence) {
  std::vector<Vitals> busy = evidence.others;
  std::erase_if(busy, [&](const Vitals& other) {
    return 2 * other.core_percent < evidence.own.core_percent;
  });
  return busy;
}

// Kernels, tunnels and hypervisors work for the job's packets in no process of the job. So where
// there are many, what a typical machine that is as busy loses is taken to be their cost.
Thousandths packet_cost(const Evidence& evidence, Thousandths least_packet_cost) {
  const std::vector<Vitals> busy = others_as_busy(evidence);
  return busy.empty() ? kQuarter : std::max(typical(busy, &Vitals::other_work), least_packet_cost);
}

Symptom other_work(const Evidence& evidence, Thousandths least_packet_cost) {
  const std::uint32_t cost = packet_cost(evidence, least_packet_cost);
  const Slowness found = compare(kOtherWork, evidence, &Vitals::other_work);
  const bool may_be_packets = is_at_work(evidence) && found.figure <= cost + kHalf;
  return lost_time(found, evidence.is_held_up && !may_be_packets && !is_busy_with_copies(evidence));
}

// Short epochs fill a thin link with a queue of only a few packets.
Symptom bandwidth(const Evidence& evidence) {
  const bool carries_little = !is_at_work(evidence);
  const bool is_thin = carries_little && evidence.failed_load_test;
  return {{kBandwidth, evidence.kbit},
          carries_little && is_late(evidence, kLeastQueueUs, kTimesWorseToTest),
          is_thin,
          is_thin};
}

// A thin link is late too, but only until the work has left.
Symptom delay(const Evidence& evidence) {
  const Slowness found = compare(kDelay, evidence, &Vitals::round_trip_us);
  return {found, is_late(evidence, kLeastDelayUs, kTimesWorse), !bandwidth(evidence).is_proved,
          evidence.paths.quickest.empty() || exceeds(found, kLeastDelayUs / 2, kTimesWorse / 2)};
}

// A period has too few packets to give a rate. A short cut gives a high one, in a single period.
Symptom loss(const Evidence& evidence, int lossy_periods) {
  const Slowness found = compare(kLoss, evidence, &Vitals::loss);
  // Several lossy machines raise everybody's first figure, but not this one.
  const Slowness best = compare(kLoss, evidence, &Vitals::loss_on_better_half);
  // In a small job, each stray loss adds more than 1% to a figure.
  const std::uint32_t usual = found.typical < kLeastLoss ? 0 : best.typical;
  const bool stands_out = exceeds(found, kLeastLoss, kTimesWorse) ||
                          exceeds({kLoss, found.figure, usual}, kHeavyLoss, kTimesWorse);
  const std::uint32_t by_chance =
      std::max(found.typical == 0 ? 1U : 2U, evidence.paths.received * kLossByChance / 1000);
  const bool is_sure = found.figure >= kClearLoss || lossy_periods >= kPeriodsOfLightLoss;
  // Ranks that keep their cores that busy are not waiting for the network.
  const bool may_be_paths = can_blame_paths(evidence) && !evidence.is_swamped;
  return {found, may_be_paths && evidence.paths.missed > by_chance,
          stands_out && is_sure && best.figure >= kLeastLoss / 2,
          evidence.paths.missed > 0 && exceeds(found, kLeastLoss / 2, 2)};
}

// Those that could explain later ones come first.
std::array<Symptom, 6> symptoms(const Evidence& evidence, Thousandths least_packet_cost,
                                int lossy_periods) {
  return {lost_time(compare(kQuota, evidence, &Vitals::quota), evidence.is_held_up),
          lost_time(compare(kStops, evidence, &Vitals::stops), true),
          other_work(evidence, least_packet_cost),
          bandwidth(evidence),
          delay(evidence),
          loss(evidence, lossy_periods)};
}

std::array<Lag::Loss, 3> losses_of_time(const Evidence& evidence, Thousandths least_packet_cost) {
  Slowness other = compare(kOtherWork, evidence, &Vitals::other_work);
  if (is_at_work(evidence))
    other.typical =
        std::max<std::uint32_t>(other.typical, packet_cost(evidence, least_packet_cost));
  // An empty machine may have the same quota, and loses nothing to it.
  const std::vector<Vitals> busy = others_as_busy(evidence);
  const Thousandths quota = evidence.own.quota;
  return {{{{kQuota, quota, busy.empty() ? quota : typical(busy, &Vitals::quota)},
            evidence.wants_all_cores},
           {compare(kStops, evidence, &Vitals::stops), true},
           {other, evidence.wants_all_cores && !is_busy_with_copies(evidence)}}};
}

}  // namespace

void Judge::end_period(const Evidence& evidence) {
  if (evidence.others.empty()) {  // there is nobody to be slower than
    histories_ = {};
    if (evidence.lacks_contact) calm_periods_ = 0;  // the cause may be that it has grown worse
    if (++calm_periods_ >= calm_periods_wanted_) slowness_ = {};
    return;
  }
  if (is_at_work(evidence)) {
    const Thousandths cost = typical(evidence.others, &Vitals::other_work);
    least_packet_cost_ = std::clamp(cost, least_packet_cost_, kQuarter);
  }
  // One that is sick is left anyway, and is good again as soon as its cause has gone.
  lag_.end_period(evidence.length, losses_of_time(evidence, least_packet_cost_),
                  slowness_ ? std::nullopt : evidence.bytes_to_move);
  // A stop makes its period long, but one stop alone must not name a machine.
  const int weight = evidence.length >= kPeriod * 3 / 2 ? 2 : 1;
  lossy_periods_ = evidence.own.loss >= kLeastLoss ? lossy_periods_ + 1 : 0;
  Slowness found;
  ++calm_periods_;
  for (const Symptom& symptom : symptoms(evidence, least_packet_cost_, lossy_periods_)) {
    History& history = histories_[number_of(symptom.slowness.cause)];
    for (int i = 0; i < weight; ++i) history = (history << 1).set(0, symptom.shows);
    if (symptom.slowness.cause == slowness_.cause && symptom.lingers) calm_periods_ = 0;
    if (slowness_.loss_to_make_up() > 0 && symptom.slowness.loses_too_much()) {
      slowness_ = symptom.slowness;
    }
    if (!found && symptom.shows && symptom.is_proved && history.count() >= kPeriodsToName) {
      found = symptom.slowness;
    }
  }
  if (slowness_ && calm_periods_ < calm_periods_wanted_) return;
  slowness_ = found;
  calm_periods_ = 0;
  // A link or a hypervisor may be bad only under load. The machine then looks good whenever the
  // work has left, so each time it must wait twice as long.
  const bool may_be_load = found.cause >= kOtherWork && is_at_work(evidence);
  if (may_be_load) times_named_at_work_ = std::min(times_named_at_work_ + 1, kMostDoublings);
  calm_periods_wanted_ = kPeriodsToWithdraw << (may_be_load ? times_named_at_work_ : 0);
}

bool Judge::wants_load_test() const {
  if (slowness_) return slowness_.cause == kBandwidth;
  const History& history = histories_[number_of(kBandwidth)];
  return history[0] && history.count() >= kPeriodsToTest;
}

}  // namespace tidelock::protocol::health
