#include "mpi/state/unsaved.hpp"

#include <list>

#include "mpi/message/progress.hpp"
#include "mpi/state/series.hpp"

namespace tidelock::mpi::state {
namespace {

using checkpoint::Outcome;

constexpr std::size_t kMostNames = 256;

struct Clock {
  Time saved_at{};
  Time used_at{};
  std::optional<Time> first_met_at;
  std::int64_t first_step = 0;
};

auto& clocks = *new std::map<Name, Clock>;
std::optional<Time> until_safe;  // of the last offered save that was done
std::optional<std::pair<Name, std::int64_t>> last_task;

Clock& clock_of(const Name& name, Time now) {
  Clock& clock = clocks.try_emplace(name, Clock{now}).first->second;
  clock.used_at = now;
  if (clocks.size() > kMostNames)
    clocks.erase(
        std::ranges::min_element(clocks, {}, [](const auto& each) { return each.second.used_at; }));
  return clock;
}

// The rank only gives it up if a member fails.
class OfferedSave final : message::Task {
 public:
  OfferedSave(CommPtr members, const Name& name, Time began,
              std::unique_ptr<checkpoint::CheckpointCall> call)
      : group_(members->group),
        members_(std::move(members)),
        name_(name),
        began_(began),
        call_(std::move(call)) {
    schedule();
  }

  bool is_under_way() const { return members_ != nullptr; }
  const Name& name() const { return name_; }
  const Group& group() const { return *group_; }
  bool is_replaced() const { return !is_under_way() && is_replaced_; }
  void note_replaced() { is_replaced_ = true; }

  void advance() override;

 private:
  const GroupPtr group_;
  CommPtr members_;
  const Name name_;
  const Time began_;
  const std::unique_ptr<checkpoint::CheckpointCall> call_;
  bool is_replaced_ = false;
};

// Never destroyed, because ending a save sends a record.
auto& saves = *new std::list<OfferedSave>;

void OfferedSave::advance() {
  Outcome outcome = Outcome::kAbandoned;
  std::optional<Error> error;  // the next meeting finds it too
  attempt(error, [&] { outcome = call_->test(*members_).value_or(Outcome::kCaptured); });
  if (outcome == Outcome::kCaptured) return;
  unschedule();
  members_.reset();
  if (outcome == Outcome::kDone) until_safe = read_clock() - began_;
  if (outcome == Outcome::kAbandoned) return;
  clock_of(name_, read_clock()).saved_at = began_;
  for (OfferedSave& each : saves) {
    if (&each == this) break;
    if (each.name() == name_) each.note_replaced();
  }
}

// A task is taken to end at the same step as the last of its queue, until it has passed that.
std::optional<double> to_come(const Name& name, std::int64_t first_step, std::int64_t step) {
  const auto queue_of = [](const Name& its) { return its.text().substr(0, its.text().rfind('/')); };
  if (!last_task || queue_of(last_task->first) != queue_of(name) || step > last_task->second ||
      step <= first_step) {
    return std::nullopt;
  }
  return static_cast<double>(last_task->second - step) / static_cast<double>(step - first_step);
}

}  // namespace

Unsaved look_at_unsaved(const Name& name, std::int64_t step) {
  saves.remove_if(std::mem_fn(&OfferedSave::is_replaced));
  const Time now = read_clock();
  Clock& clock = clock_of(name, now);
  if (!clock.first_met_at) clock.first_met_at = now, clock.first_step = step;
  Unsaved unsaved{
      .age = now - clock.saved_at,
      .outlook = {now - *clock.first_met_at, to_come(name, clock.first_step, step), until_safe}};
  for (const OfferedSave& each : saves) {
    unsaved.is_saving_any |= each.is_under_way();
    unsaved.is_saving |= each.is_under_way() && each.name() == name;
  }
  return unsaved;
}

void set_clock(const Name& name, Time age) {
  const Time now = read_clock();
  clock_of(name, now).saved_at = now - age;
}

void note_last_step(const Name& name, std::int64_t step) {
  last_task = {name, step};
  if (const auto clock = clocks.find(name); clock != clocks.end())
    clock->second.first_met_at.reset();
}

void go_on_saving(Comm& members, const Name& name, Time began,
                  std::unique_ptr<checkpoint::CheckpointCall> call) {
  saves.emplace_back(share(members), name, began, std::move(call)).advance();
}

void end_saves(const Group& group, const std::optional<Name>& name) {
  saves.remove_if([&](const OfferedSave& each) {
    return name.value_or(each.name()) == each.name() && is_within(each.group(), group);
  });
}

}  // namespace tidelock::mpi::state
