// With whom a machine tries new connections, and what follows from those that pass. They decide
// which end of a stuck link is at fault (see Stalls), and give a machine its Alibi.
#include "base/scramble.hpp"
#include "protocol/cluster/stalls.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using cluster::Stalls;

constexpr int kMostStrangers = 2;  // at a time

// Adds some of the machines that are `fit`, and others the next time.
void add_strangers(std::vector<MachineId>& found, std::size_t machines, Time now, const auto& fit) {
  const std::size_t first = scramble(now / timing::kProbeEvery) % machines;
  const std::size_t most = found.size() + kMostStrangers;
  for (std::size_t step = 0; step < machines && found.size() < most; ++step) {
    const auto each = static_cast<MachineId>((first + step) % machines);
    if (fit(each) && std::ranges::count(found, each) == 0) found.push_back(each);
  }
}

std::vector<MachineId> panel_of(MachineId self, std::size_t machines, const Membership& all) {
  std::vector<MachineId> others;
  for (std::size_t step = 1; step < machines; ++step) {
    const auto each = static_cast<MachineId>((self + step) % machines);
    if (!is_parted(all.state(each))) others.push_back(each);
  }
  return Panel::among(others);
}

}  // namespace

std::vector<MachineId> Machine::witnesses() {
  return ask_membership([this](const Membership& all) {
    const Time now = running();
    const auto is_live = [&](MachineId each) {
      return each != self_ && all.state(each) == MachineState::kLive;
    };
    std::vector<MachineId> found = all.witnesses();
    if (!found.empty()) {
      for (const MachineId each : panel_of(self_, directory_.machines(), all)) {
        if (std::ranges::count(found, each) == 0) found.push_back(each);
      }
      // Every neighbour may be at fault itself, and the stuck pair may connect the other way.
      add_strangers(found, directory_.machines(), now, is_live);
      add_strangers(found, directory_.machines(), now,
                    [&](MachineId each) { return all.state(each) == MachineState::kUnreachable; });
      return found;
    }
    if (!alibi_.wants_proof(now)) return found;

    const auto is_full = [&](MachineId each) { return all.is_behind_full_path(each); };
    found = all.lifelines();
    std::erase_if(found, [&](MachineId each) { return !is_live(each) || is_full(each); });
    // With no such path to try, heartbeats must do. They get through as the queues drain.
    if (found.empty() && monitor_.has_sound_path()) alibi_.prove(now);
    // All neighbours may lie beyond an uplink that is full. One end of its bulk is on this side.
    if (alibi_.is_overdue(now)) {
      add_strangers(found, directory_.machines(), now,
                    [&](MachineId each) { return is_live(each) && is_full(each); });
    }
    return found;
  });
}

bool Machine::trial_passed(MachineId witness, std::uint64_t trials) {
  const auto has_convinced = [&](Panel& panel) {
    panel.note_run(witness, running());
    return ask_membership([&](const Membership& all) {
      return panel.has_majority(panel_of(self_, directory_.machines(), all), running());
    });
  };
  std::uint64_t worth = trials;
  if (trials > Stalls::kMostTrialsOneWay && has_convinced(short_runs_))
    worth = Stalls::kShortRunsWithPanel;
  if (trials == Stalls::kLongRun && has_convinced(long_runs_)) worth = Stalls::kLongRunsWithPanel;
  tell_membership(&Membership::trial_passed, worth);
  alibi_.prove(running());
  const bool can_be_dialled = running() - called_back_at_ < timing::kStallLimit;
  return !witnesses().empty() &&
         trials < (can_be_dialled ? Stalls::kLongRun : Stalls::kMostTrialsOneWay);
}

// This is all that a machine can show if firewalls let it dial nobody.
bool Machine::trial_answered(std::uint64_t trials) {
  if (trials == Stalls::kMostTrialsOneWay) tell_membership(&Membership::trial_passed, trials + 1);
  return trials == 1;
}

}  // namespace tidelock::protocol
