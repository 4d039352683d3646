#include "simulator/mirror_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

void MirrorChecker::drew(Rank rank, Counter& counter, std::int64_t value, std::int64_t least) {
  require(value >= least, "rank {} drew {} after {} had been saved", rank, value, least);
  require(value < counter.issued, "rank {} drew {}, so something was applied twice", rank, value);
  require(counter.drawn.insert(value).second, "rank {} drew {}, as another had", rank, value);
  counter.least = std::max(counter.least, value + 1);
  simulation_.statistics.count("mirrored draws");
}

// A host tells of each of its placements, but one that was paused may be late with that.
void MirrorChecker::event(const protocol::CheckpointEvent& event) {
  if (!event.holders) return;
  simulation_.scheduler.trace("window {} has [{}] in version {}, {}", event.name,
                              fmt::join(*event.holders, " "), event.step,
                              event.is_placement ? -1 : event.copies);
  if (!event.is_placement) return;
  History& history = of(std::stoul(event.name));
  const std::vector<MachineId>& holders = *event.holders;
  const auto is_gone = [this](MachineId id) { return simulation_.nodes[id].is_gone(); };
  if (event.step <= history.version) {
    if (!std::ranges::all_of(history.holders, is_gone)) return;
    simulation_.statistics.count("placements lost with all who knew them");
  }
  if (history.version > 0 && holders.front() != history.holders.front())
    simulation_.statistics.count("takeovers");
  if (holders.front() >= simulation_.plan.job.machines.size())
    simulation_.statistics.count("placements on machines that joined");
  history.version = event.step;
  history.holders = holders;
}

// A placement with fewer holders may have come without its host's word.
void MirrorChecker::found_lost(Rank rank, std::size_t name) {
  const auto out = std::ranges::count_if(
      simulation_.nodes, [this](const Node& node) { return simulation_.later.is_out(node); });
  require(simulation_.plan.mirrors == Plan::Saves::kAmidAnyFaults && out >= 2,
          "rank {} finds window {} lost", rank, name);
  simulation_.statistics.count("mirrored windows found lost");
}

}  // namespace tidelock::simulator
