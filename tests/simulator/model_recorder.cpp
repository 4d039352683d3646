#include "simulator/model_recorder.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using namespace protocol::ensemble;
using protocol::MachineOffer;

History first_history(const EnsembleScript& script) {
  History history{.model = {.ranks = script.ranks}};
  std::vector<std::string> names;
  while (names.size() < script.members) names.push_back(std::to_string(names.size()));
  history.begin_run({.number = 1, .budgets = kBudgets}, names, false);
  return history;
}

ModelRecorder::ModelRecorder(Simulation& simulation, Node& node)
    : simulation_(simulation), node_(node), folder_(simulation.attempts.folder) {
  if (folder_.runs.empty()) folder_ = first_history(*simulation.plan.ensemble);
}

void ModelRecorder::record_all(const History& history) {
  for (const Member& member : history.members) {
    for (const Attempt& attempt : member.attempts) add(member.name, attempt, true);
  }
}

void ModelRecorder::record(const Member& member) {
  add(member.name, member.attempts.back(), false);
}

void ModelRecorder::add(const std::string& member, const Attempt& attempt, bool is_old) {
  if (unwritten_.empty()) write_later();
  unwritten_.push_back({std::stoul(member), attempt, is_old});
}

void ModelRecorder::write_later() {
  Random& random = simulation_.random;
  simulation_.scheduler.after(random.between(0s, random.pick<Time>({5ms, 5ms, 2s})),
                              [this] { node_.run([this] { write(); }); });
}

void ModelRecorder::write() {
  has_trouble_ = simulation_.random.chance(0.003);
  if (has_trouble_) return write_later();
  for (const auto& [index, attempt, is_old] : std::exchange(unwritten_, {})) {
    Member& member = folder_.members[index];
    if (member.note(attempt, kBudgets) && is_old && attempt.ending != Ending::kRunning)
      simulation_.statistics.count("results recorded by a later leader");
    const Ending kept =
        std::ranges::find(member.attempts, attempt.number, &Attempt::number)->ending;
    require(attempt.ending == Ending::kRunning || attempt.ending == kept,
            "attempt {}/{} is recorded with two endings", index, attempt.number);
    require(std::ranges::count(member.attempts.begin(), member.attempts.end() - 1, Ending::kDone,
                               &Attempt::ending) == 0,
            "member {} ran again after it was done", index);
  }
}

void ModelRecorder::check_starts(const History& known, const std::vector<MachineOffer>& offers,
                                 const std::vector<protocol::AttemptStart>& starts) const {
  std::vector<std::uint32_t> free(offers.size());
  for (const MachineOffer& offer : offers) {
    if (offer.state == MachineOffer::State::kAway || offer.state == MachineOffer::State::kGone)
      continue;
    for (const SlotRun& run : offer.free) free[run.machine] += run.count;
  }
  auto next = starts.begin();
  int passed_over = 0;
  for (std::uint32_t index = 0; index < known.members.size() && !has_trouble_; ++index) {
    const Member& member = known.members[index];
    if (state_by_the_rules(member) != MemberState::kWaiting) continue;
    const std::set<MachineId> forbidden = moves.forbidden(index, known.model.ranks, offers);
    std::uint32_t room = 0;
    for (MachineId id = 0; id < free.size(); ++id) room += forbidden.contains(id) ? 0 : free[id];
    if (room < known.model.ranks) {
      if (++passed_over == 16) break;
      continue;
    }
    const protocol::AttemptId due{index, static_cast<std::uint32_t>(member.attempts.size() + 1)};
    require(next != starts.end() && next->id == due,
            "m{} does not start the first members that wait and fit", node_.id);
    for (const SlotRun& run : next++->slots) {
      require(!forbidden.contains(run.machine), "member {} does not keep off m{}", index,
              run.machine);
      free[run.machine] -= run.count;
    }
    if (!forbidden.empty()) simulation_.statistics.count("members that had to move");
  }
  require(next == starts.end(), "m{} starts a member that does not wait, or fit", node_.id);
}

void ModelRecorder::check_status(int status, const std::vector<MachineOffer>& offers) const {
  std::set<MemberState> states;
  for (const Member& member : folder_.members) states.insert(state_by_the_rules(member));
  std::size_t slots = 0;
  for (const MachineOffer& offer : offers)
    slots += offer.state == MachineOffer::State::kGone ? 0 : offer.slots;
  const bool some_remain =
      states.contains(MemberState::kWaiting) || states.contains(MemberState::kRunning);
  const int due = some_remain || has_trouble_ ? 75 : states.contains(MemberState::kFailed) ? 1 : 0;
  require(status == due, "m{} ends the run with {}, and the folder says {}", node_.id, status, due);
  require(!some_remain || has_trouble_ || slots < folder_.model.ranks,
          "m{} ends a run that could go on", node_.id);
  simulation_.statistics.count(fmt::format("runs ended with {}", status));
}

}  // namespace tidelock::simulator
