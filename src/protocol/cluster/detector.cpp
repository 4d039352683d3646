// Merging gossiped stamps, and judging their age.
#include "protocol/cluster/detector.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {
namespace {

constexpr Beat beats(Time duration) { return static_cast<Beat>(duration / kBeat); }

// Late enough that a stamp of zero is too old from the start.
constexpr Time kClockOrigin = kBeat * (Heartbeat::kTooOld + 1);
// Well under the limit, so that a straggling old stamp cannot revive a dead machine for a moment.
constexpr Time kRevivingAge = 2400ms;
// A stream's round trip may have begun this long ago, before a cut in one direction.
constexpr Time kLongestRoundTrip = 900ms;
// A machine's last stamp precedes its fault by up to this, and nobody is to be expelled early.
constexpr Time kStampLag = 600ms;
constexpr Time kLinkLimit = 1100ms;
// A large job opens thousands of links at once, and their first packets can take seconds.
constexpr std::size_t kLargeJob = 64;
constexpr Time kLargeJobGrace = 8s;
constexpr Time kSmallestJump = 5ms;
constexpr Time kLongestHold = 2s;
constexpr Time kLongJump = 1s;  // a shorter one leaves enough of the limit for a cut of 2 s
constexpr Time kJustWoken = 1s;

}  // namespace

Detector::Detector(std::size_t machines, MachineId self, Time now)
    : self_(self),
      offset_(kClockOrigin - now),
      excused_until_(beats(kClockOrigin + (machines > kLargeJob ? kLargeJobGrace : 0s))),
      hold_until_(now),
      woke_at_(now),
      stamps_(machines),
      direct_(machines),
      their_clock_(machines),
      our_clock_(machines),
      since_(machines, now),
      silent_(machines),
      forgotten_(machines) {
  forgotten_.set(self);
}

void Detector::describe(Heartbeat& heartbeat, MachineId to, Time now) const {
  heartbeat.clock_ns = shared_clock(now).count();
  heartbeat.echo = their_clock_[to];
  heartbeat.ages.resize(stamps_.size());
  const Beat current = beat(now);
  std::transform(stamps_.begin(), stamps_.end(), heartbeat.ages.begin(), [current](Beat stamp) {
    return static_cast<std::uint8_t>(std::min<Beat>(current - stamp, Heartbeat::kTooOld));
  });
  heartbeat.ages[self_] = 0;
}

void Detector::receive(MachineId from, const Heartbeat& heartbeat, Time now) {
  const bool has_jumped = catch_up(Time(heartbeat.clock_ns), now);
  const Beat sent = beats(Time(heartbeat.clock_ns));
  // A link vouches for nothing later than its own last round trip. So machines that can be heard
  // but cannot hear fall silent, however well they hear each other.
  const Beat limit = std::min(heartbeat.echo, sent);
  // If the echo is old only because this machine was stopped, the sender is not to blame.
  if (has_jumped) direct_[from] = std::max(direct_[from], std::min(sent, limit + beats(missed_)));
  their_clock_[from] = std::max(their_clock_[from], sent);
  our_clock_[from] = std::max(our_clock_[from], limit);
  std::transform(stamps_.begin(), stamps_.end(), heartbeat.ages.begin(), stamps_.begin(),
                 [sent, limit](Beat known, Beat age) {
                   const Beat stamp = age == Heartbeat::kTooOld ? 0 : std::min(sent - age, limit);
                   return std::max(known, stamp);
                 });
}

// A jump means that this machine was stopped while others ran. It ages every stamp at once, so
// fresh ones get time to arrive before anybody is judged.
bool Detector::catch_up(Time clock, Time now) {
  const Time jump = clock - shared_clock(now);
  if (jump <= 0s) return false;
  offset_ += jump;
  if (jump < kSmallestJump) return false;
  missed_ = now < hold_until_ ? missed_ + jump : jump;
  Time aged = now - woke_at_ < kJustWoken ? std::min(jump, slept_) : 0s;
  if (jump - aged >= kLongJump) {
    excuse(jump - aged);
  } else {
    aged = jump;
  }
  slept_ -= std::min(slept_, aged);
  hold_until_ = std::min(std::max(hold_until_, now) + aged / 3, now + kLongestHold);
  return true;
}

void Detector::woke(Time slept, Time now) {
  slept_ = now - woke_at_ < kJustWoken ? slept_ + slept : slept;
  woke_at_ = now;
}

// A jump that no recent pause explains comes from across a cut that has healed. Machines on this
// side were heard since the pause behind it, so it must not age their stamps.
void Detector::excuse(Time jump) {
  excused_until_ += beats(jump);
  for (MachineId machine = 0; machine < stamps_.size(); ++machine) {
    if (silent_[machine] || stamps_[machine] == 0) continue;
    direct_[machine] = last_heard(machine) + beats(jump);
  }
}

bool Detector::heard_directly(MachineId machine, Time now) {
  direct_[machine] = std::max(direct_[machine], beat(now - kLongestRoundTrip));
  if (stamps_[machine] == 0) {  // ends its start-up grace everywhere
    stamps_[machine] = std::max(direct_[machine], beats(kClockOrigin));
    next_scan_ = 0;
  }
  if (!silent_[machine]) return false;
  set_silent(machine, false, now);
  return true;
}

bool Detector::tick(Time now) {
  const Beat current = beat(now);
  bool changed = false;
  for_each_machine(silent_, [&](MachineId machine) {
    if (current - last_heard(machine) > beats(kRevivingAge)) return;
    set_silent(machine, false, now);
    changed = true;
  });
  if (current < next_scan_ || now < hold_until_) return changed;

  Beat oldest = current - beats(kRevivingAge);  // a revived machine is no older
  for (MachineId machine = 0; machine < stamps_.size(); ++machine) {
    const Beat heard = last_heard(machine);
    if (heard >= oldest || silent_[machine] || forgotten_[machine]) continue;
    if (current - heard > beats(kSilenceLimit)) {
      set_silent(machine, true, now);
      changed = true;
    } else {
      oldest = heard;
    }
  }
  next_scan_ = oldest + beats(kSilenceLimit);
  return changed;
}

void Detector::forget(MachineId machine) {
  forgotten_.set(machine);
  silent_.reset(machine);
}

bool Detector::link_works(MachineId machine, Time now) const {
  return beat(now) - our_clock_[machine] <= beats(kLinkLimit);
}

Beat Detector::last_heard(MachineId machine) const {
  return stamps_[machine] == 0 ? excused_until_ : std::max(stamps_[machine], direct_[machine]);
}

void Detector::set_silent(MachineId machine, bool silent, Time now) {
  silent_[machine] = silent;
  since_[machine] = silent ? now - kSilenceLimit + kStampLag : now;
}

}  // namespace tidelock::protocol::cluster
