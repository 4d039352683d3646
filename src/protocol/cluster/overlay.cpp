// The rings, and the choice of each heartbeat's destination.
#include "protocol/cluster/overlay.hpp"

#include <algorithm>
#include <numeric>

#include "base/scramble.hpp"

namespace tidelock::protocol::cluster {
namespace {

constexpr std::size_t kRings = 4;
constexpr std::size_t kMostLinks = 2 * kRings;
constexpr std::size_t kMostReplies = 4;
constexpr std::size_t kMostSubstitutes = 3;
constexpr std::size_t kFirstHails = 4;
constexpr std::size_t kMostHails = 128;  // in one turn
// Plain turns between two special ones: when those are urgent, and when they only look for
// machines that may have returned.
constexpr int kUrgentGap = 1;
constexpr int kSearchGap = 5;

// Written out, because std::shuffle may differ between the builds on two hosts.
std::vector<MachineId> shuffled(std::size_t machines, std::mt19937& random) {
  std::vector<MachineId> ring(machines);
  std::iota(ring.begin(), ring.end(), 0);
  for (std::size_t i = machines; i > 1; --i) std::swap(ring[i - 1], ring[random() % i]);
  return ring;
}

bool contains(const auto& machines, MachineId machine) {
  return std::find(machines.begin(), machines.end(), machine) != machines.end();
}

}  // namespace

Overlay::Overlay(std::size_t machines, MachineId self, const Detector& detector, Time now)
    : self_(self), detector_(detector), random_(self + 1), next_turn_(now), next_link_(self) {
  sweep_.due = now + Detector::start_grace(machines) + timing::kHarmless;
  std::mt19937 common(machines);
  for (std::size_t i = 0; i < kRings; ++i) {
    std::vector<MachineId>& ring = rings_.emplace_back(shuffled(machines, common));
    std::vector<std::uint32_t>& places = first_places_.emplace_back(machines);
    for (std::uint32_t place = 0; place < machines; ++place) places[ring[place]] = place;
    std::erase(ring, self);
    const auto from_here = [&](MachineId each) { return distance(i, each); };
    std::rotate(ring.begin(), std::ranges::min_element(ring, {}, from_here), ring.end());
  }
  const MachineSet nobody(detector.silent().size());
  for (auto later = static_cast<MachineId>(machines); later < nobody.size(); ++later)
    add(later, nobody);
  relink(nobody);
}

std::uint64_t Overlay::distance(std::size_t ring, MachineId machine) const {
  const std::vector<std::uint32_t>& places = first_places_[ring];
  const auto angle = [&](MachineId each) {
    return each < places.size() ? UINT64_MAX / places.size() * places[each]
                                : scramble(each * kRings + ring);
  };
  return angle(machine) - angle(self_);
}

void Overlay::add(MachineId machine, const MachineSet& final) {
  if (machine == self_) return;
  for (std::size_t i = 0; i < kRings; ++i) {
    std::vector<MachineId>& ring = rings_[i];
    if (final.any()) std::erase_if(ring, [&](MachineId each) { return final[each]; });
    const auto from_here = [&](MachineId each) { return distance(i, each); };
    ring.insert(std::ranges::upper_bound(ring, from_here(machine), {}, from_here), machine);
  }
}

std::vector<MachineId> Overlay::nearest(const MachineSet& eligible) const {
  std::vector<MachineId> found;
  const auto add = [&](MachineId machine) {
    if (!contains(found, machine)) found.push_back(machine);
  };
  if (eligible.count() <= kMostLinks) {
    for_each_machine(eligible, add);
    return found;
  }
  const auto is_eligible = [&](MachineId machine) { return eligible[machine]; };
  for (const auto& ring : rings_) {
    add(*std::find_if(ring.begin(), ring.end(), is_eligible));
    add(*std::find_if(ring.rbegin(), ring.rend(), is_eligible));
  }
  return found;
}

void Overlay::relink(const MachineSet& final) {
  others_ = ~final;
  others_.reset(self_);
  neighbours_ = nearest(others_);
  links_ = nearest(others_ - detector_.silent());
  if (links_.empty()) links_ = neighbours_;
}

void Overlay::owe_reply(MachineId machine) {
  if (contains(replies_, machine)) return;
  // A link will get its turn anyway. A stranger that asks may have nobody else.
  replies_.insert(contains(links_, machine) ? replies_.begin() : replies_.end(), machine);
  if (replies_.size() > kMostReplies) replies_.pop_front();
}

std::optional<Overlay::Contact> Overlay::next_turn(Time now) {
  if (now < next_turn_ || links_.empty()) return std::nullopt;
  next_turn_ = std::max(next_turn_ + timing::kHeartbeatEvery, now);
  std::optional<Contact> turn = special_turn(now);
  if (turn) {
    plain_turns_ = 0;
  } else {
    plain_turns_ = std::min(plain_turns_ + 1, kSearchGap);
    const MachineId to = links_[next_link_++ % links_.size()];
    turn = Contact{to, !detector_.link_works(to, now)};
  }
  std::erase(replies_, turn->to);
  return turn;
}

std::size_t Overlay::working_links(Time now) const {
  return std::ranges::count_if(links_, [&](MachineId to) { return detector_.link_works(to, now); });
}

bool Overlay::is_lonely(Time now) const {
  return 2 * working_links(now) <= links_.size() && others_.count() > links_.size();
}

std::vector<MachineId> Overlay::sweep(Time now) {
  if (!is_lonely(now)) sweep_ = Sweep{.due = now + timing::kSweepAfter};
  if (now < sweep_.due || working_links(now) + sweep_.answers >= kMostSubstitutes) {
    return {};
  }
  const std::vector<MachineId>& ring = rings_[0];
  const std::size_t count = std::min(sweep_.hailed + kFirstHails, kMostHails);
  std::vector<MachineId> strangers;
  while (strangers.size() < count && sweep_.hailed < ring.size()) {
    const MachineId machine = ring[sweep_.hailed++];
    if (others_[machine] && !contains(links_, machine)) strangers.push_back(machine);
  }
  return strangers;
}

void Overlay::hail_answered(MachineId machine) {
  if (sweep_.answers++ < kMostSubstitutes) sweep_.untried.push_back(machine);
}

std::optional<Overlay::Contact> Overlay::special_turn(Time now) {
  if (plain_turns_ < kUrgentGap) return std::nullopt;
  // Machines that cannot hear keep asking for replies, which must not crowd out the searches.
  if (replies_.empty() || random_() % 2 == 0) {
    if (is_lonely(now)) return Contact{substitute(now), true};
    if (replies_.empty() && plain_turns_ < kSearchGap) return std::nullopt;
    if (const auto silent = silent_machine()) return Contact{*silent, true};
  }
  if (replies_.empty()) return std::nullopt;
  return Contact{replies_.back(), !detector_.link_works(replies_.back(), now)};
}

// Keeps to the substitutes that have answered, and tries a stranger in place of one that has not.
MachineId Overlay::substitute(Time now) {
  std::optional<MachineId> machine;
  if (substitutes_.size() == kMostSubstitutes) {
    if (detector_.link_works(substitutes_.front(), now)) machine = substitutes_.front();
    substitutes_.pop_front();
  }
  if (!machine && !sweep_.untried.empty()) {
    machine = sweep_.untried.front();
    sweep_.untried.pop_front();
  }
  while (!machine || !others_[*machine] || contains(links_, *machine)) machine = anybody();
  substitutes_.push_back(*machine);
  return *machine;
}

// Silent neighbours in rotation, which keeps their links warm. Now and then any other silent
// machine, in case two parts of the job have no neighbours left in common.
std::optional<MachineId> Overlay::silent_machine() {
  const MachineSet& silent = detector_.silent();
  if (silent.none()) return std::nullopt;
  for (std::size_t tries = 0; tries < neighbours_.size(); ++tries) {
    const std::size_t place = probes_++ % (neighbours_.size() + 1);
    const MachineId machine = place < neighbours_.size() ? neighbours_[place] : anybody();
    if (silent[machine]) return machine;
  }
  return std::nullopt;
}

}  // namespace tidelock::protocol::cluster
