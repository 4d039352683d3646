#include "protocol/ensemble/balancer.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <set>

#include "protocol/health/lag.hpp"

namespace tidelock::protocol::ensemble {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t kLeastSamples = 4;
constexpr std::size_t kMostSamples = 15;
constexpr Time kStale = 3s;
constexpr double kSaturated = 0.85;
constexpr double kIdle = 0.4;
constexpr double kTypicalBusy = 0.7;
// The gains are upper bounds, since a team also waits for the network. Smaller ones did not show.
constexpr double kLeastGain = 1.25;
constexpr double kNearlyAll = 0.93;  // of the best gain, which is not worth a further machine
constexpr Time kLeastLost = 4s;     // so that no short burst of other work uses up an empty machine
constexpr Time kForgotten = 250ms;  // of the time lost, in a second that loses none
// For each rank that shares a core, until all have saved and started again and the gain begins.
constexpr Time kQueueing = 100ms;
constexpr Time kTimeToSave = 60s;  // beyond ten times the cost

}  // namespace

double Balancer::Record::busy() const {
  double sum = 0;
  for (const Sample& each : samples) sum += each.load.busy;
  return sum / 1000 / static_cast<double>(samples.size());
}

// Ranks are bound by their slots, so a team gains only if the one that leaves was on its cores.
bool Balancer::Record::can_share() const {
  const Load& load = samples.back().load;
  return 2 * load.offering_ranks > ranks && ranks >= 2 * largest_share * load.core_count;
}

double Balancer::Record::share_kept() const {
  const std::size_t kept = (teams.size() + 1) / 2;
  return static_cast<double>(kept) / static_cast<double>(teams.size());
}

void Balancer::note_load(MachineId machine, const Load& load, Time now) {
  Record& record = machines_[machine];
  if (load.core_count == 0 || now - record.changed_at < health::kPeriod) return;
  std::deque<Sample>& samples = record.samples;
  if (!samples.empty() && now - samples.back().at > kStale) samples.clear();
  samples.push_back({load, now});
  record.rate.note(load.step, now);
  if (samples.size() > kMostSamples) samples.pop_front();
  if (samples.size() == kMostSamples && !record.teams.empty())
    record.highest_busy = std::max(record.highest_busy.value_or(0), record.busy());
  last_step_ = std::max(last_step_, load.last_step);
}

// What was measured with other teams says nothing about these.
void Balancer::note_teams(const Teams& teams, Time now) {
  std::map<MachineId, std::map<SlotId, WorldId>> seats;
  for (const auto& [world, places] : teams) {
    for (const Place place : places) seats[place.machine][place.slot] = world;
  }
  for (const auto& each : seats) machines_.try_emplace(each.first);
  for (auto& [id, record] : machines_) {
    Record next{.changed_at = now, .highest_busy = record.highest_busy};
    std::map<WorldId, std::uint32_t> shares;
    for (const auto& [slot, world] : seats[id]) {
      if (shares[world]++ == 0) next.teams.push_back(world);
      next.largest_share = std::max(next.largest_share, shares[world]);
      ++next.ranks;
    }
    if (next.teams != record.teams) record = std::move(next);
  }
}

// Without those in which a move is under way.
auto Balancer::find_pods(const Teams& teams) const -> std::vector<Pod> {
  boost::disjoint_sets_with_storage<> sets(machines_.rbegin()->first + 1);
  for (const auto& [world, places] : teams) {
    for (const Place place : places) sets.union_set(place.machine, places[0].machine);
  }
  std::map<std::size_t, Pod> by_root;
  for (const auto& [id, record] : machines_) {
    if (!record.teams.empty()) by_root[sets.find_set(id)].machines.push_back(id);
  }
  for (const auto& [world, move] : moves_) by_root.erase(sets.find_set(teams.at(world)[0].machine));
  std::vector<Pod> pods;
  for (auto& [root, pod] : by_root) pods.push_back(std::move(pod));
  return pods;
}

// Relieved machines let the pod speed up until another is as busy as the busiest is now. Before the
// end of the run, only a minority is relieved, so that equal machines leave the spare ones alone.
bool Balancer::appraise(Pod& pod, bool is_ending, Time now) const {
  std::map<MachineId, double> busy;
  for (const MachineId id : pod.machines) {
    const Record& record = machines_.at(id);
    if (record.samples.size() < kLeastSamples || now - record.samples.back().at > kStale)
      return false;
    busy[id] = record.busy();
    pod.cost = std::max(pod.cost, health::cost_of_move(record.samples.back().load.bytes / 2));
  }
  std::ranges::stable_sort(pod.machines, std::greater(), [&](MachineId id) { return busy[id]; });
  const double highest = busy[pod.machines[0]];
  if (highest < kSaturated) return false;
  const std::size_t count = pod.machines.size();
  double kept = 0;
  pod.gains = {1};
  for (std::size_t i = 0; i < (is_ending ? count : count / 2); ++i) {
    const Record& record = machines_.at(pod.machines[i]);
    if (!record.can_share()) break;
    kept = std::max(kept, busy[pod.machines[i]] * record.share_kept());
    pod.gains.push_back(highest / std::max(kept, i + 1 < count ? busy[pod.machines[i + 1]] : 0));
  }
  const Record& busiest = machines_.at(pod.machines[0]);
  if (is_ending) pod.seconds_left = busiest.rate.seconds_left(last_step_);
  if (pod.seconds_left) {
    const Load& load = busiest.samples.back().load;
    pod.cost += kQueueing * load.offering_ranks / load.core_count;
  }
  return pod.gains.back() >= kLeastGain;
}

// Until the end of the run, half of the free room stays in empty machines, for the ranks of lost
// ones. Those would otherwise fill the relieved machines up again.
std::vector<MachineId> Balancer::find_room(const std::vector<MachineOffer>& offers, bool is_ending,
                                           Time now) const {
  std::set<MachineId> promised;
  for (const auto& [world, move] : moves_) {
    for (const auto& [from, to] : move.targets) promised.insert(to);
  }
  std::vector<MachineId> room;
  double free_machines = 0;
  for (const auto& [id, record] : machines_) {
    if (id >= offers.size() || offers[id].free.empty()) continue;
    free_machines += offers[id].free_slots() / static_cast<double>(offers[id].slots);
    if (!offers[id].is_empty() || promised.contains(id) || record.samples.empty()) continue;
    if (now - record.changed_at < kStale) continue;  // others that are as new have yet to report
    if (now - record.samples.back().at <= kStale && record.busy() <= kIdle) room.push_back(id);
  }
  std::ranges::stable_sort(room, {}, [this](MachineId id) {
    return machines_.at(id).busy() + machines_.at(id).highest_busy.value_or(kTypicalBusy);
  });
  const auto reserve = is_ending ? 0 : static_cast<std::size_t>(free_machines / 2);
  room.resize(room.size() - std::min(room.size(), reserve));
  return room;
}

// It takes more than its `fair` number only if that gains too little.
std::size_t Balancer::worth_relieving(const Pod& pod, std::size_t fair, std::size_t most) {
  const auto reaching = [&](double gain) {
    return static_cast<std::size_t>(std::ranges::lower_bound(pod.gains, gain) - pod.gains.begin());
  };
  const double best = pod.gains[std::min({fair, most, pod.gains.size() - 1})];
  const std::size_t count = reaching(std::max(best * kNearlyAll, kLeastGain));
  return count <= most ? count : 0;
}

// Where nobody knows how long the teams will go on, moving once the wait has cost as much as a move
// loses at most twice what foresight would. It costs only half of the teams anything.
bool Balancer::pays(const Pod& pod, double gain, Time lost) {
  if (!pod.seconds_left) return lost >= std::max(pod.cost / 2, kLeastLost);
  return move_pays(*pod.seconds_left, 1 - 1 / gain, pod.cost);
}

// Of each two neighbours in the slots, one leaves: if possible one that moves anyway.
void Balancer::relieve(MachineId machine, MachineId target, Time lapses_at) {
  const std::vector<WorldId>& teams = machines_.at(machine).teams;
  for (std::size_t i = 0; i + 1 < teams.size(); i += 2) {
    Move& move = moves_[moves_.contains(teams[i]) ? teams[i] : teams[i + 1]];
    move.targets[machine] = target;
    move.lapses_at = lapses_at;
  }
}

// Teams go only to empty machines, and leave none empty. So none can go back.
void Balancer::plan(const Teams& teams, const std::vector<MachineOffer>& offers, bool is_ending,
                    Time now) {
  note_teams(teams, now);
  std::erase_if(moves_, [&](const auto& each) {
    return !teams.contains(each.first) || now >= each.second.lapses_at ||
           std::ranges::any_of(each.second.targets, [&](const auto& target) {
             return offers[target.second].state != MachineOffer::State::kOpen;
           });
  });
  std::erase_if(machines_, [&](const auto& each) {
    return each.second.teams.empty() && each.first < offers.size() &&
           offers[each.first].state == MachineOffer::State::kGone;
  });
  if (teams.empty()) return;
  std::vector<Pod> pods = find_pods(teams);
  std::erase_if(pods, [&](Pod& pod) { return !appraise(pod, is_ending, now); });
  std::ranges::stable_sort(pods, std::greater(), [](const Pod& pod) {
    return std::pair(pod.seconds_left.value_or(0), pod.gains.back());
  });
  std::vector<MachineId> room = find_room(offers, is_ending, now);
  for (auto& [id, record] : machines_) record.lost = std::max(record.lost - kForgotten, 0ns);
  for (std::size_t left = pods.size(); const Pod& pod : pods) {
    std::vector<MachineId> fitting = room;
    std::erase_if(fitting, [&](MachineId id) { return !fits(pod, id, offers[id]); });
    const std::size_t fair = (fitting.size() + left - 1) / left;
    --left;
    const std::size_t count = worth_relieving(pod, fair, fitting.size());
    if (count == 0) continue;
    for (const MachineId id : std::span(pod.machines).first(count))
      machines_.at(id).lost +=
          kForgotten + std::chrono::duration_cast<Time>(Seconds(1 - 1 / pod.gains[count]));
    if (!pays(pod, pod.gains[count], machines_.at(pod.machines[0]).lost)) continue;
    for (std::size_t i = 0; i < count; ++i) {
      relieve(pod.machines[i], fitting[i], now + kTimeToSave + 10 * pod.cost);
      std::erase(room, fitting[i]);
    }
  }
}

// Machines on one host may be the same cores by another name.
bool Balancer::fits(const Pod& pod, MachineId target, const MachineOffer& offer) const {
  const Load& its = machines_.at(target).samples.back().load;
  return std::ranges::all_of(std::span(pod.machines).first(pod.gains.size() - 1), [&](auto id) {
    const Record& record = machines_.at(id);
    const Load& own = record.samples.back().load;
    return its.core_count >= own.core_count && offer.slots >= record.ranks &&
           (its.kernel != own.kernel || (its.cores & own.cores) == 0);
  });
}

std::vector<WorldId> Balancer::orders_for(MachineId machine) const {
  std::vector<WorldId> worlds;
  for (const auto& [world, move] : moves_) {
    if (move.targets.begin()->first == machine && worlds.size() < MoveOrder::kMostWorlds)
      worlds.push_back(world);
  }
  return worlds;
}

auto Balancer::take_move(WorldId world) -> Targets {
  const auto move = moves_.extract(world);
  return move ? std::move(move.mapped().targets) : Targets{};
}

}  // namespace tidelock::protocol::ensemble
