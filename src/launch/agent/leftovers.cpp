#include "launch/agent/leftovers.hpp"

#include <algorithm>
#include <csignal>

#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kIdleFor = 1s;

Halt halt_of(pid_t pid) { return ProcessProbe(pid).look().value_or(ProcessProbe::Sight{}).halt; }

std::vector<pid_t> mortal_children() {
  std::vector<pid_t> children = list_children();
  std::erase_if(children, [](pid_t child) { return halt_of(child) == Halt::kStuck; });
  return children;
}

}  // namespace

bool Leftovers::look(Time now, bool output_waits) {
  const std::vector<pid_t> children = mortal_children();
  if (children.empty()) return false;
  std::vector<pid_t> others = children;
  has_filters_ = std::erase_if(others, [this](pid_t child) { return is_filter(child); }) > 0;
  if (note_activity(children, now) || output_waits) {
    idle_since_.reset();
  } else if (!idle_since_) {
    idle_since_ = now;
  }
  const bool all_idle = idle_since_ && now - *idle_since_ >= kIdleFor;
  for (const pid_t child : others) {
    const std::optional<Time> worked_at = activity_[child].worked_at;
    const bool idle = all_idle && (!worked_at || now - *worked_at >= kIdleFor);
    if (idle || only_filters_) end(child);
  }
  return true;
}

bool Leftovers::keep_only_filters() {
  only_filters_ = true;
  return std::ranges::count_if(mortal_children(),
                               [this](pid_t child) { return !is_filter(child) && end(child); }) > 0;
}

bool Leftovers::give_up() {
  return std::ranges::count_if(mortal_children(), [this](pid_t child) { return end(child); }) > 0;
}

bool Leftovers::is_filter(pid_t child) {
  std::vector<std::string> pipes = named_pipes_of(child);
  if (const auto input = input_pipe_of(child)) pipes.push_back(*input);
  for (const std::string& pipe : pipes) {
    if (!inputs_.contains(pipe)) filters_.insert(child);
  }
  return filters_.contains(child) && halt_of(child) != Halt::kSignal;
}

bool Leftovers::works(pid_t pid) const {
  const auto input = input_pipe_of(pid);
  const bool fed = input && !inputs_.contains(*input) && has_unread_input(pid);
  return (fed || is_at_work(pid)) && halt_of(pid) == Halt::kNone;
}

bool Leftovers::note_activity(const std::vector<pid_t>& children, Time now) {
  bool steady = false;
  for (const auto& [child, descendants] : descendants_of_each(children)) {
    const bool at_work =
        works(child) || std::ranges::any_of(descendants, [this](pid_t pid) { return works(pid); });
    Activity& activity = activity_[child];
    activity.balance += at_work ? 1 : -1;
    if (at_work) activity.worked_at = now;
    steady = steady || (at_work && activity.balance > 0);
  }
  return steady;
}

bool Leftovers::end(pid_t child) {
  const bool alive = halt_of(child) < Halt::kCoreDump;
  if (alive) killed_.insert(program_name_of(child));
  kill(child, SIGKILL);
  return alive;
}

}  // namespace tidelock::launch
