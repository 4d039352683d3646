#include "simulator/model_saver.hpp"

#include "simulator/simulation.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::simulator {
namespace {

using Outcome = wire::CheckpointOutcome;
using Task = wire::CheckpointTask;
using Cells = std::vector<std::int64_t>;

constexpr std::size_t kNames = 6;
constexpr std::int64_t kUnsaved = -1;

struct CellMemory final : protocol::Memory {
  explicit CellMemory(std::shared_ptr<Cells> its_cells)
      : Memory(reinterpret_cast<std::byte*>(its_cells->data())), cells(std::move(its_cells)) {}
  std::shared_ptr<Cells> cells;
};

}  // namespace

ModelSaver::ModelSaver(Simulation& simulation, Node& node, Rank rank, harness::MemoryOutbox& outbox)
    : simulation_(simulation),
      node_(node),
      rank_(rank),
      outbox_(outbox),
      window_(wire::ids_of(rank).first + 1),
      cells_(std::make_shared<Cells>(kCells)),
      call_{.call = window_, .window = window_} {
  post(wire::Expose{.window = window_, .size = kCells * sizeof(std::int64_t)});
}

std::unique_ptr<protocol::Memory> ModelSaver::open_memory() const {
  return std::make_unique<CellMemory>(cells_);
}

void ModelSaver::act() {
  const Time now = simulation_.scheduler.now();
  Random& random = simulation_.random;
  require(!began_ || now - *began_ < 2s || !simulation_.later.is_calm(now - 2s),
          "a checkpoint call of rank {} hangs", rank_);
  require(!began_ || now - *began_ < timing::kBound || !is_bystander(),
          "a silent machine holds up a checkpoint call of rank {}", rank_);
  if (began_ || !random.chance(0.1)) return;
  began_ = now;
  name_ = random.below(kNames);
  ++call_.call;
  call_.name = wire::CheckpointName::of(std::to_string(name_));
  call_.task = random.chance(0.3) ? Task::kSave : Task::kRestore;
  const bool saves = call_.task == Task::kSave;
  call_.in_background = saves && random.chance(0.5);
  call_.step = saves ? std::ssize(simulation_.saves) : 0;
  std::ranges::fill(*cells_, saves ? call_.step : kUnsaved);
  if (saves) simulation_.saves.push_back({name_, now});
  post(call_);
}

void ModelSaver::hear(const wire::CheckpointResult& result) {
  if (result.outcome == Outcome::kCaptured) {
    std::ranges::fill(*cells_, kUnsaved);
    return;
  }
  if (call_.task == Task::kRestore && result.outcome != Outcome::kAbandoned) {
    check_restore(result);
  } else if (!simulation_.later.is_out(node_)) {
    require(result.outcome == Outcome::kDone, "a checkpoint call of rank {} has failed", rank_);
    simulation_.saves[call_.step].succeeded = simulation_.scheduler.now();
  }
  if (is_bystander()) {
    simulation_.statistics.note("checkpoint call beside silences, s",
                                seconds(simulation_.scheduler.now() - *began_));
  }
  const std::vector<Fault>& faults = simulation_.plan.faults;
  if (faults.size() == 1 && faults[0].is_sickness() && !faults[0].machines[node_.id]) {
    simulation_.statistics.note("checkpoint call beside a sick machine, s",
                                seconds(simulation_.scheduler.now() - *began_));
  }
  began_.reset();
  post(wire::CheckpointEnd{call_.call});
}

void ModelSaver::check_restore(const wire::CheckpointResult& result) const {
  Time replaced_after = -1s;
  if (result.outcome == Outcome::kDone) {
    const Save& found = simulation_.saves.at(result.step);
    require(found.name == name_ && *cells_ == Cells(kCells, result.step),
            "rank {} has restored wrong bytes", rank_);
    replaced_after = found.succeeded.value_or(kForever);
    const bool has_joined = node_.id >= simulation_.plan.job.machines.size();
    simulation_.statistics.count(has_joined ? "restores on machines that joined" : "restores");
  } else {
    require(result.outcome == Outcome::kMissing, "a restore of rank {} has failed", rank_);
    if (may_be_lost()) return;
  }
  for (const Save& save : simulation_.saves) {
    require(save.name != name_ || save.began <= replaced_after ||
                save.succeeded.value_or(kForever) >= *began_,
            "a restore of rank {} has missed the save of {:.3f} s", rank_, seconds(save.began));
  }
}

// Its own machine has been heard since a while before the call.
bool ModelSaver::is_bystander() const {
  const auto meets_call = [&](const Fault& fault) {
    return fault.machines[node_.id] && fault.at <= simulation_.scheduler.now() &&
           fault.end() + timing::kRedialEvery >= *began_;
  };
  return simulation_.plan.saves == Plan::Saves::kAmidSingleSilences &&
         std::ranges::none_of(simulation_.plan.faults, meets_call);
}

bool ModelSaver::may_be_lost() const {
  std::size_t gone = 0;
  bool any_lost = false;
  for (const Node& each : simulation_.nodes) {
    if (!simulation_.later.is_out(each)) continue;
    ++gone;
    any_lost |= each.id >= node_.directory().machines() || !node_.directory().has_retired(each.id);
  }
  return simulation_.plan.saves == Plan::Saves::kAmidAnyFaults && any_lost && gone >= 2;
}

}  // namespace tidelock::simulator
