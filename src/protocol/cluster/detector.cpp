// Merging gossiped stamps, and judging their age.
#include "protocol/cluster/detector.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {
namespace {

constexpr Beat beats(Time duration) { return static_cast<Beat>(duration / kBeat); }

// Late enough that a stamp of zero is too old from the start.
constexpr Time kClockOrigin = kBeat * (Heartbeat::kTooOld + 1);
constexpr std::size_t kLargeJob = 64;
// A stamp that tells others nothing, and earns no grace for starting.
constexpr Beat kLongPast = 1;

// What a heartbeat's ages stand for.
struct Stamps {
  explicit Stamps(const Heartbeat& heartbeat)
      : sent(beats(Time(heartbeat.clock_ns))), limit(std::min(heartbeat.echo, sent)) {}
  Beat at(Beat age) const { return age == Heartbeat::kTooOld ? 0 : std::min(sent - age, limit); }

  Beat sent;
  // A link vouches for nothing later than its own last round trip. So machines that can be heard
  // but cannot hear fall silent, however well they hear each other.
  Beat limit;
};

}  // namespace

Detector::Detector(std::size_t machines, MachineId self, Time now, Time streams_vouch_for)
    : self_(self),
      streams_vouch_for_(streams_vouch_for),
      offset_(kClockOrigin - now),
      excused_until_(beats(kClockOrigin + start_grace(machines))),
      hold_until_(now),
      woke_at_(now),
      stamps_(machines),
      heard_(machines, beats(kClockOrigin)),
      their_clock_(machines),
      our_clock_(machines),
      since_(machines, now),
      unheard_at_(since_),
      silent_(machines),
      forgotten_(machines),
      full_(machines),
      lately_full_(machines) {
  forgotten_.set(self);
}

Time Detector::start_grace(std::size_t machines) {
  return machines > kLargeJob ? timing::kLargeJobGrace : 0s;
}

void Detector::grow(std::size_t machines, Time now) {
  stamps_.resize(machines, kLongPast);
  heard_.resize(machines, own_beat(now));
  since_.resize(machines, now);
  resize_all(machines, unheard_at_, their_clock_, our_clock_, silent_, forgotten_, full_,
             lately_full_);
}

Heartbeat Detector::summary() const {
  Heartbeat summary;
  summary.ages.resize(silent_.size());
  for_each_machine(silent_, [&](MachineId each) { summary.ages[each] = Heartbeat::kTooOld; });
  return summary;
}

// It would spare the silent in every ballot if it took them for live, and a stuck pair if it took
// them for just back.
void Detector::start_from(const Heartbeat& summary, Time now) {
  joined_at_ = own_beat(now);
  for (MachineId machine = 0; machine < stamps_.size(); ++machine) {
    const bool is_silent = summary.ages[machine] == Heartbeat::kTooOld && !forgotten_[machine];
    stamps_[machine] = kLongPast;
    heard_[machine] = is_silent ? kLongPast : own_beat(now);
    set_silent(machine, is_silent, is_silent ? now : now - timing::kPairBound);
  }
}

MachineSet Detector::unheard_for(Time age, Time now) const {
  MachineSet found = silent_;
  const Beat oldest = own_beat(now) - beats(age);
  for (MachineId machine = 0; machine < stamps_.size(); ++machine) {
    if (last_heard(machine) < oldest && !forgotten_[machine]) found.set(machine);
  }
  return found;
}

MachineSet Detector::presumed(Time now) const {
  MachineSet found(silent_.size());
  for (MachineId machine = 0; machine < stamps_.size() && joined_at_ != 0; ++machine) {
    found[machine] = !forgotten_[machine] && heard_[machine] == joined_at_ &&
                     beat(now) - stamps_[machine] > beats(timing::kSilenceLimit);
  }
  return found;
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
  heartbeat.full = full_;
}

void Detector::receive(MachineId from, const Heartbeat& heartbeat, Time now) {
  catch_up(Time(heartbeat.clock_ns), now);
  const Stamps told(heartbeat);
  their_clock_[from] = std::max(their_clock_[from], told.sent);
  our_clock_[from] = std::max(our_clock_[from], told.limit);
  if (full_.any() || lately_full_.any() || heartbeat.full.any()) follow_full_paths(heartbeat, now);
  std::transform(stamps_.begin(), stamps_.end(), heartbeat.ages.begin(), stamps_.begin(),
                 [told](Beat known, Beat age) { return std::max(known, told.at(age)); });
  std::transform(
      heard_.begin(), heard_.end(), stamps_.begin(), heard_.begin(),
      [lead = beats(lead_)](Beat known, Beat stamp) { return std::max(known, stamp - lead); });
}

// A stamp that has crossed a full path is old when it comes, so it counts from its arrival. The
// queue may grow at once by all its length, so the next gets the time that gossip takes as well.
// One that is older than gossip explains has crossed an uplink that other machines fill.
void Detector::follow_full_paths(const Heartbeat& heartbeat, Time now) {
  const Stamps told(heartbeat);
  const Beat next_due = own_beat(now + timing::kStampLag);
  for (MachineId machine = 0; machine < stamps_.size(); ++machine) {
    if (forgotten_[machine] || told.at(heartbeat.ages[machine]) <= stamps_[machine]) continue;
    full_[machine] = machine < heartbeat.full.size() && heartbeat.full[machine];
    const Time age = (beat(now) - told.at(heartbeat.ages[machine])) * kBeat;
    const bool has_queued = is_behind_full_path(machine) || lately_full_[machine] ||
                            lately_full_[self_] || age > timing::kHarmless;
    if (has_queued) heard_[machine] = std::max(heard_[machine], next_due);
  }
}

// The part of a jump that makes up for this machine's own pause is time in which the others ran, so
// it counts towards their silences. That ages every stamp at once, and fresh ones get time to
// arrive. Any other part comes from a faster clock, or from across a cut that has healed.
void Detector::catch_up(Time clock, Time now) {
  const Time jump = clock - shared_clock(now);
  if (jump <= 0s) return;
  const Time missed = std::min(jump, just_slept(now));
  slept_ -= missed;
  if (missed_ < timing::kPauseLimit && missed_ + missed >= timing::kPauseLimit) ++absences_;
  missed_ += missed;
  offset_ += jump;
  lead_ += jump - missed;
  hold_until_ = std::min(std::max(hold_until_, now) + missed / 3, now + timing::kLongestHold);
}

void Detector::woke(Time slept, Time now) {
  if (now - woke_at_ >= timing::kJustWoken || missed_ >= timing::kPauseLimit) missed_ = 0s;
  slept_ = just_slept(now) + slept;
  woke_at_ = now;
}

bool Detector::heard_directly(MachineId machine, Time now) {
  // News, votes and the job's end travel only in datagrams, so streams alone do not make a member.
  const bool lacks_datagrams =
      stamps_[machine] != 0 && (beat(now) - stamps_[machine]) * kBeat > streams_vouch_for_;
  if (forgotten_[machine] || lacks_datagrams) return false;
  const Time began = now - timing::kLongestRoundTrip;
  heard_[machine] = std::max(heard_[machine], own_beat(began));
  // This ends its start-up grace everywhere. It never extends it, since the shared clock may have
  // jumped during the round trip.
  if (stamps_[machine] == 0) {
    stamps_[machine] = std::clamp(beat(began), beats(kClockOrigin), excused_until_);
    next_scan_ = 0;
  }
  if (!silent_[machine]) return false;
  set_silent(machine, false, now);
  return true;
}

// The first queue grew before anybody knew of it, so the stamps from then get more time too.
void Detector::remember_full_paths(Time now) {
  if (full_.none()) {
    if (now - any_full_at_ >= timing::kFullPathMemory) lately_full_.reset();
    return;
  }
  if (lately_full_.none()) {
    const Beat lag = beats(timing::kStampLag);
    for (Beat& heard : heard_) heard = std::min(heard, own_beat(now)) + lag;
    excused_until_ += lag;
  }
  lately_full_ |= full_;
  any_full_at_ = now;
}

bool Detector::tick(Time now) {
  remember_full_paths(now);
  const Beat current = own_beat(now);
  bool changed = false;
  for_each_machine(silent_, [&](MachineId machine) {
    if (current - last_heard(machine) > beats(timing::kSilenceLimit)) unheard_at_[machine] = now;
    if (forgotten_[machine] || current - last_heard(machine) > beats(timing::kRevivingAge)) return;
    set_silent(machine, false, now);
    changed = true;
  });
  if (current < next_scan_ || now < hold_until_) return changed;

  Beat oldest = current - beats(timing::kRevivingAge);  // a revived machine is no older
  for (MachineId machine = 0; machine < stamps_.size(); ++machine) {
    const Beat heard = last_heard(machine);
    if (heard >= oldest || silent_[machine] || forgotten_[machine]) continue;
    if (current - heard > beats(timing::kSilenceLimit)) {
      set_silent(machine, true, now);
      changed = true;
    } else {
      oldest = heard;
    }
  }
  next_scan_ = oldest + beats(timing::kSilenceLimit);
  return changed;
}

void Detector::forget(MachineId machine) {
  forgotten_.set(machine);
  silent_.reset(machine);
  full_.reset(machine);
}

void Detector::give_up(MachineId machine, Time now) {
  forgotten_.set(machine);
  if (!silent_[machine]) set_silent(machine, true, now);
}

bool Detector::link_works(MachineId machine, Time now) const {
  return beat(now) - our_clock_[machine] <= beats(timing::kLinkLimit);
}

Beat Detector::last_heard(MachineId machine) const {
  return stamps_[machine] == 0 ? excused_until_ : heard_[machine];
}

void Detector::set_silent(MachineId machine, bool silent, Time now) {
  silent_[machine] = silent;
  unheard_at_[machine] = now;
  since_[machine] = silent ? now - timing::kSilenceLimit + timing::kStampLag : now;
}

}  // namespace tidelock::protocol::cluster
