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
  std::vector<pid_t> children = mortal_children();
  if (children.empty()) return false;
  std::erase_if(children, [this](pid_t child) { return is_filter(child); });
  if (output_waits || any_works()) {
    idle_since_.reset();
  } else if (!idle_since_) {
    idle_since_ = now;
  } else if (now - *idle_since_ >= kIdleFor) {
    for (const pid_t child : children) end(child);
  }
  return true;
}

bool Leftovers::give_up() {
  return std::ranges::count_if(mortal_children(), [this](pid_t child) { return end(child); }) > 0;
}

bool Leftovers::is_filter(pid_t child) {
  const auto input = input_pipe_of(child);
  if ((input && !inputs_.contains(*input)) || reads_named_pipe(child)) filters_.insert(child);
  return filters_.contains(child) && halt_of(child) != Halt::kSignal;
}

bool Leftovers::any_works() const {
  return std::ranges::any_of(descendants_of(getpid()), [this](pid_t pid) {
    const auto input = input_pipe_of(pid);
    const bool fed = input && !inputs_.contains(*input) && has_unread_input(pid);
    return (fed || is_at_work(pid)) && halt_of(pid) == Halt::kNone;
  });
}

bool Leftovers::end(pid_t child) {
  const bool alive = halt_of(child) < Halt::kCoreDump;
  if (alive) killed_.insert(program_name_of(child));
  kill(child, SIGKILL);
  return alive;
}

}  // namespace tidelock::launch
