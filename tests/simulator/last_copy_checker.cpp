#include "simulator/last_copy_checker.hpp"

#include <set>

#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

// From a proposal until the first machine has the view.
constexpr Time kBallot = 500ms;

}  // namespace

// Silences that follow each other closely may pass for one.
bool LastCopyChecker::may_have_had_whole_time(MachineId subject) const {
  const Time now = simulation_.scheduler.now();
  Time silence{};
  for (const Fault& fault : simulation_.plan.faults) {
    const bool strikes = fault.machines[subject] || fault.is_weather() ||
                         (fault.is_cut() && fault.machines.count() > 1);
    if (fault.at <= now && strikes && !fault.is_sickness() && !fault.hits_links())
      silence += std::min(fault.end(), now) - fault.at + 2s;
  }
  return silence >= simulation_.plan.soonest(simulation_.plan.job.expel_after);
}

// Nobody can know of a fault that has only just begun. A stuck link takes longest to show.
bool LastCopyChecker::keeps_its_copies(const Node& observer, MachineId machine) const {
  if (observer.state_of(machine) == protocol::MachineState::kExpelled) return false;
  const Time now = simulation_.scheduler.now();
  return std::ranges::none_of(simulation_.plan.faults, [&](const Fault& fault) {
    const Time shows_after = fault.is_sickness() ? timing::kPairBound + 1s : timing::kHarmless;
    const bool hides = fault.is_sickness()
                           ? fault.machines[machine]
                           : machine != observer.id && fault.hides(machine, observer.id);
    return hides && fault.at + shows_after + kBallot <= now && now < fault.end();
  });
}

void LastCopyChecker::check_holders(const Node& observer, MachineId subject,
                                    std::span<const MachineId> holders, const char* what) const {
  if (std::ranges::count(holders, subject) == 0) return;
  const auto keeps = [&](MachineId id) { return id != subject && keeps_its_copies(observer, id); };
  require(std::ranges::any_of(holders, keeps), "m{} was given up with the last copy of {} on [{}]",
          subject, what, fmt::join(holders, " "));
  simulation_.statistics.count("holdings of live machines that were given up");
}

// Any time may run out just as a machine returns, and the first 4 s before it has been heard.
void LastCopyChecker::check_is_not_back(MachineId subject) const {
  const Time now = simulation_.scheduler.now();
  const std::vector<Fault>& faults = simulation_.plan.faults;
  const bool has_all_healed = std::ranges::all_of(faults, [&](const Fault& fault) {
    const bool was_waited_out = faults.size() == 1 && fault.duration > timing::kBound;
    return fault.at > now || fault.hits_ranks() ||
           (!fault.is_fatal() &&
            fault.end() + (was_waited_out ? kBallot : timing::kHarmless) <= now);
  });
  require(!has_all_healed || simulation_.membership.any_cut_off(),
          "m{} was expelled when it was back", subject);
}

// A machine that has been set aside may not know that its lists have been replaced.
void LastCopyChecker::expelled(const Node& observer, MachineId subject) {
  if (may_have_had_whole_time(subject) || simulation_.membership.any_cut_off()) return;
  if (simulation_.plan.job.has_teams()) check_is_not_back(subject);
  for (Node& node : simulation_.nodes) {
    if (node.is_gone() || node.id >= observer.directory().machines() ||
        observer.directory().is_aside(node.id) ||
        (node.id != subject && is_final(observer.state_of(node.id)))) {
      continue;
    }
    node.machine().stores().for_each_holding(node.id == subject, [&](auto holders) {
      check_holders(observer, subject, holders, "a save or its list");
    });
  }
  for (std::size_t name = 0; name < MirrorChecker::kNames; ++name)
    check_holders(observer, subject, simulation_.mirrors.of(name).holders, "a mirrored window");
}

// Another holder may be silent too, since that one then keeps its seat.
void LastCopyChecker::set_aside(const Node& observer, MachineId subject) {
  const Directory& directory = observer.directory();
  // Each change repeats the news of those that are aside already.
  if (directory.seat_change(directory.seat_changes() - 1).machine != subject) return;
  const std::uint32_t checked = seat_changes_;
  seat_changes_ = std::max(checked, directory.seat_changes());
  if (seat_changes_ == checked || !directory.is_aside(subject) ||
      simulation_.nodes[subject].is_gone() ||
      simulation_.nodes[subject].directory().is_aside(subject)) {
    return;
  }
  const auto keeps = [&](MachineId id) {
    const auto has_ended = [&](const Fault& fault) {
      return fault.is_fatal() && fault.machines[id] &&
             fault.at + kBallot <= simulation_.scheduler.now();
    };
    return id != subject && !directory.is_aside(id) &&
           !(is_final(observer.state_of(id)) &&
             std::ranges::any_of(simulation_.plan.faults, has_ended));
  };
  protocol::CheckpointStores& stores = simulation_.nodes[subject].machine().stores();
  std::multiset<std::vector<MachineId>> lists;
  stores.for_each_holding(true, [&](auto all) { lists.emplace(all.begin(), all.end()); });
  stores.for_each_holding(false, [&](auto of_segment) {
    lists.erase(lists.find({of_segment.begin(), of_segment.end()}));
  });
  for (const std::vector<MachineId>& holders : lists) {
    require(std::ranges::any_of(holders, keeps), "m{} was set aside with the last list of [{}]",
            subject, fmt::join(holders, " "));
    simulation_.statistics.count("lists of live machines that were set aside");
  }
}

}  // namespace tidelock::simulator
